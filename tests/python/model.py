"""Saves a language model into a folder: model.py FOLDER [NAME].

It is the hub's model of that name, or else a tiny one with arbitrary weights, the same each time.
"""

import sys

import transformers

folder, *name = sys.argv[1:]
if name:
    model = transformers.AutoModelForCausalLM.from_pretrained(name[0])
    tokenizer = transformers.AutoTokenizer.from_pretrained(name[0])
else:
    # With some weights, two steps have the same loss to four places.
    transformers.set_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(  # type: ignore[no-untyped-call]
        transformers.GPT2Config(vocab_size=384, n_embd=64, n_head=2, n_layer=2)
    )
    tokenizer = transformers.ByT5Tokenizer()  # type: ignore[assignment]
model.save_pretrained(folder)
tokenizer.save_pretrained(folder)
