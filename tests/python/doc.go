// Package python tests the Python package, and its example of a training loop, against real daemons. HUB_PYTHON must name a
// Python with the packages in tests/models/environment.yml. The example trains a tiny model with random weights, or the hub's model that
// EXAMPLE_MODEL names, such as distilbert/distilgpt2.
//
// The plugins are tested only if ENGINES_PYTHON names a Python that can import vllm.model_executor and sglang.srt.model_loader.
// install-engines.sh makes one, from gigabytes of packages. No GPU is needed.
package python
