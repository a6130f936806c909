"""Loads the model that is named on the command line, as any program would, and prints what it computes."""

import hashlib
import json
import sys
import tempfile
from collections.abc import Iterable
from importlib import import_module
from pathlib import Path
from typing import Any

import torch
import transformers

PROMPT = "The quickest way to boil water is"


def digest(tensors: Iterable[torch.Tensor]) -> str:
    total = hashlib.sha256()
    for tensor in tensors:
        total.update(tensor.contiguous().flatten().view(torch.uint8).numpy().data)
    return total.hexdigest()


def from_files(name: str) -> tuple[Any, Any]:
    architecture = transformers.AutoConfig.from_pretrained(name).architectures[0]
    model = getattr(transformers, architecture).from_pretrained(name)
    return transformers.AutoTokenizer.from_pretrained(name), model


def by_stream(name: str) -> tuple[Any, Any]:
    """Make the model with random weights, and then stream its own into it."""
    kettle = import_module("kettle")
    with kettle.open(name) as release, tempfile.TemporaryDirectory() as folder:
        for path in release.files:
            if "/" not in path and path.endswith((".json", ".txt", ".model")):
                Path(folder, path).write_bytes(release.read(path))
        config = transformers.AutoConfig.from_pretrained(folder)
        model = getattr(transformers, config.architectures[0])._from_config(config)
        release.load_into(model.eval().state_dict())
        return transformers.AutoTokenizer.from_pretrained(folder), model


def main(name: str) -> None:
    # One thread adds in one order. Nothing is seeded, so a weight that was not loaded differs between runs.
    torch.set_num_threads(1)
    torch.set_grad_enabled(False)
    tokenizer, model = (by_stream if "--stream" in sys.argv else from_files)(name)
    inputs = tokenizer(PROMPT, return_tensors="pt")
    decoder = (
        {"decoder_input_ids": inputs["input_ids"]}
        if model.config.is_encoder_decoder
        else {}
    )
    result = {
        "tokens": inputs["input_ids"].tolist(),
        "weights": digest(model.state_dict().values()),
        "output": digest([model(**inputs, **decoder)[0]]),
    }
    if model.can_generate():
        tokens = model.generate(**inputs, max_new_tokens=12, do_sample=False)
        result["text"] = tokenizer.decode(tokens[0])
    print(json.dumps(result))


if __name__ == "__main__":
    main(sys.argv[1])
