"""One table of repositories with odd layouts, for every way to load them.

`layouts.py save FOLDER` writes them, and `layouts.py check` reads each as odd/NAME.
engines.py gives them to the plugins. A tensor's value is the length of its file's path.
"""

import json
import struct
import sys
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

import kettle

SINGLE, INDEX = "model.safetensors", "model.safetensors.index.json"
FIRST, SECOND = (f"model-0000{n}-of-00002.safetensors" for n in (1, 2))
Files = Mapping[str, str | Mapping[str, Any]]
"""By path, the names of a file's tensors, or else its JSON."""


def index(**homes: str) -> Mapping[str, Any]:
    return {"metadata": {}, "weight_map": homes}


def under(folder: str, files: Files) -> Files:
    return {f"{folder}/{path}": content for path, content in files.items()}


class Layout(NamedTuple):
    files: Files
    want: list[str] | str
    """The files that `open` and `updates` read, or some words of their error."""
    options: Mapping[str, Any] = {}
    """For `open` and `updates`."""
    source: Mapping[str, Any] = {}
    """What an engine's model asks of its loader."""
    refused: bool = False
    """Whether the plugins refuse it, although the engines' own loaders do not."""


CONFIG: Files = {"config.json": {}}
ONE: Files = {**CONFIG, SINGLE: "a b"}
BOTH = [FIRST, SECOND]
SHARDS: Files = {**CONFIG, FIRST: "a", SECOND: "b", INDEX: index(a=FIRST, b=SECOND)}
HALF = {path: content for path, content in SHARDS.items() if path != SECOND}
MISTRAL: Files = {"params.json": {}, "consolidated.safetensors": "m"}
STAGES = [f"shard-0000{n}-model-0000{n}-of-00002.safetensors" for n in (1, 2)]
LACK = f"lacks {SECOND}"

LAYOUTS = {
    "single": Layout(ONE, [SINGLE]),
    "shards": Layout(SHARDS, BOTH),
    "no-index": Layout({FIRST: "a", SECOND: "b"}, BOTH),
    "stages": Layout(dict(zip(STAGES, "ab", strict=True)), STAGES),
    "own-names": Layout({SINGLE: "a", "x.safetensors": "b"}, [SINGLE, "x.safetensors"]),
    "half": Layout(HALF, LACK),
    "half-filtered": Layout(HALF, LACK, {"exclude": "*.bin"}),
    "half-no-index": Layout({**CONFIG, FIRST: "a"}, LACK, refused=True),
    "half-only-shards": Layout(HALF, LACK, {"include": "*.safetensors"}),
    "one-shard-chosen": Layout(SHARDS, [FIRST], {"exclude": SECOND}),
    "only-an-adapter": Layout(
        {INDEX: SHARDS[INDEX], "adapter_model.safetensors": "lora"}, f"lacks {FIRST}"
    ),
    "unnamed-shard": Layout({**SHARDS, INDEX: index(a=FIRST)}, [FIRST]),
    "old-shards": Layout({**SHARDS, SINGLE: "a b"}, f"both {SINGLE}"),
    "old-shards-excluded": Layout({**SHARDS, **ONE}, [SINGLE], {"exclude": INDEX}),
    "old-index": Layout({**ONE, INDEX: SHARDS[INDEX]}, [SINGLE]),
    "broken-index": Layout({**SHARDS, INDEX: {}}, "not valid"),
    "variant": Layout({**ONE, "model.fp16.safetensors": "a"}, [SINGLE], refused=True),
    "twice": Layout(
        {"x.safetensors": "a", "y.safetensors": "a"}, "a tensor a", refused=True
    ),
    "stated": Layout(
        {
            **ONE,
            "x.safetensors": "x",
            "config.json": {"transformers_weights": "x.safetensors"},
        },
        ["x.safetensors"],
    ),
    "pickled": Layout(
        {**CONFIG, "pytorch_model.bin": {}, "2_Dense/model.safetensors": "d"},
        "not safetensors",
    ),
    "mistral": Layout({**SHARDS, **MISTRAL}, BOTH),
    "mistral-single": Layout({**ONE, **MISTRAL}, [SINGLE]),
    "mistral-only": Layout(MISTRAL, ["consolidated.safetensors"]),
    "draft": Layout({**SHARDS, "mtp.safetensors": "mtp"}, BOTH),
    "draft-included": Layout(
        {**SHARDS, "mtp.safetensors": "mtp"},
        [*BOTH, "mtp.safetensors"],
        {"include": ["model*", "mtp.safetensors"]},
    ),
    "module-included": Layout(
        {**ONE, "2_Dense/model.safetensors": "d"},
        ["2_Dense/model.safetensors", SINGLE],
        {"include": ["config.json", SINGLE, "2_Dense/*"]},
    ),
    "stated-pickle": Layout(
        {
            **ONE,
            "x.safetensors": "x",
            "adapter_model.bin": {},
            "config.json": {"transformers_weights": "adapter_model.bin"},
        },
        "no safetensors file",
    ),
    "trie-head": Layout({**ONE, "trie_output_head.safetensors": "t"}, [SINGLE]),
    "original": Layout(
        {**ONE, "original/model.safetensors": "o"},
        [SINGLE],
        source={"allow_patterns_overrides": ["*.safetensors"]},
    ),
    "first-pattern": Layout(
        {**CONFIG, FIRST: "a", SECOND: "b", **ONE},
        [SINGLE],
        source={"allow_patterns_overrides": [SINGLE, "model-*.safetensors"]},
    ),
    "subfolder": Layout(
        {**ONE, **under("audio", {**SHARDS, "model.fp32.safetensors": "a b"})},
        [f"audio/{path}" for path in BOTH],
        {"include": "audio/"},
        source={"subfolder": "audio"},
    ),
    "half-a-subfolder": Layout(under("audio", HALF), f"lacks audio/{SECOND}"),
}


def save(folder: Path) -> None:
    for name, layout in LAYOUTS.items():
        for path, content in layout.files.items():
            (file := folder / name / path).parent.mkdir(parents=True, exist_ok=True)
            if not isinstance(content, str):
                file.write_text(json.dumps(content))
                continue
            header = {
                tensor: {"dtype": "U8", "shape": [1], "data_offsets": [n, n + 1]}
                for n, tensor in enumerate(content.split())
            }
            text, values = json.dumps(header).encode(), bytes([len(path)] * len(header))
            file.write_bytes(struct.pack("<Q", len(text)) + text + values)


def values(tensors: Iterable[tuple[str, Any]]) -> list[tuple[str, int]]:
    return sorted((name, tensor.item()) for name, tensor in tensors)


def check(name: str, layout: Layout) -> None:
    import numpy as np

    want = sorted(
        (tensor, len(path))
        for path in (layout.want if isinstance(layout.want, list) else ())
        for tensor in str(layout.files[path]).split()
    )

    def filled(load: Callable[[Any], None]) -> Iterable[tuple[str, Any]]:
        load(state := {name: np.zeros(1, "u1") for name in dict(want) or "a"})
        return state.items()

    options = {"timeout": 100, **layout.options}
    with (
        kettle.open(f"odd/{name}", **options) as release,
        closing(kettle.updates(f"odd/{name}", **options)) as updates,
    ):
        update = next(updates)
        ways: dict[str, Callable[[], Iterable[tuple[str, Any]]]] = {
            "release.tensors": release.tensors,
            "update.tensors": update.tensors,
            "load_into": lambda: filled(release.load_into),
            "apply": lambda: filled(update.apply),
        }
        for way, load in ways.items():
            try:
                assert (got := values(load())) == want, (name, way, got)
            except kettle.KettleError as error:
                assert not want and str(layout.want) in str(error), (name, way, error)


if __name__ == "__main__":
    if sys.argv[1] == "save":
        save(Path(sys.argv[2]))
    else:
        for entry in LAYOUTS.items():
            check(*entry)
