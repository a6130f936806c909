# What tests/models needs, for the processor alone, and the checkers of its Python.
channels: [conda-forge]
dependencies:
  - python=3.12
  - pytorch-cpu=2.13.0
  - transformers=5.17.0
  - huggingface_hub=1.32.0
  - hf-xet=1.7.0
  - llama.cpp=9222=cpu*
  - gguf=0.17.1
  - ruff=0.16.9
  - mypy=1.20.0
