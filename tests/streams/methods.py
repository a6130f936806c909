"""Call every method of a release. The argument is another machine's data folder."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import kettle
import numpy
import torch
from safetensors.torch import save


def add(files: dict[str, bytes]) -> str:
    """Return the identifier of some files that only the other machine has."""
    with tempfile.TemporaryDirectory() as folder:
        for path, content in files.items():
            Path(folder, path).write_bytes(content)
        command = ["kettle", "add", "--data", sys.argv[1], folder]
        return subprocess.check_output(command, text=True).strip()


@contextmanager
def raises(kind: type[Exception], words: str, code: int = 0) -> Iterator[None]:
    try:
        yield
    except kind as error:
        assert words in str(error) and getattr(error, "code", 0) == code, error
    else:
        raise AssertionError(f"no error about {words}")


def same(a: torch.Tensor, b: torch.Tensor) -> bool:
    bits = [t.contiguous().flatten().view(torch.uint8) for t in (a, b)]
    return a.dtype == b.dtype and a.shape == b.shape and torch.equal(*bits)


torch.manual_seed(1)
first = {
    "large": torch.randn(3000, 1100),
    "cube": torch.randn(40, 300, 500).to(torch.bfloat16),
    "eight": torch.randn(7, 9).to(torch.float8_e4m3fn),
    "flags": torch.randn(33) > 0,
}
second = {"scalar": torch.tensor(3), "empty": torch.zeros(0, 4)}
second |= {f"a.long.name.{n:0200}": torch.full((3,), n) for n in range(1500)}
model = first | second
index = {
    "weight_map": dict.fromkeys(first, "model-1.safetensors")
    | dict.fromkeys(second, "model-2.safetensors")
}
files = {
    "model-1.safetensors": save(first, {"format": "pt"}),
    "model-2.safetensors": save(second),
    "consolidated.safetensors": save(first),
    "model.safetensors.index.json": json.dumps(index).encode(),
    "empty": b"",
}
target = add(files)

with kettle.open(target, timeout=60) as release:
    assert release.files == {path: len(content) for path, content in files.items()}
    assert all(release.read(path) == content for path, content in files.items())
    with raises(kettle.KettleError, "no file 'absent'", 3):
        release.read("absent")

    whole = dict(release.tensors(framework="pt"))
    assert whole.keys() == model.keys()

    for dim in 0, 1, -1:
        for start, stop in (0, 40), (7, 8), (13, 39), (5, 5):
            choice: Any = {"cube": (dim, start, numpy.int64(stop))}
            [(_, got)] = release.tensors(lambda n, _, c=choice: c.get(n), "pt")  # type: ignore[misc]
            assert same(got, model["cube"].narrow(dim, start, stop - start)), choice
    bad: Any
    for bad in (3, 0, 1), (0, 2, 1), (0, -1, 1), (0, 0, 1 << 40), "all", (0, 0.0, 1):
        with raises(ValueError, "select gave"):
            list(release.tensors(lambda *_, b=bad: b, "pt"))
    with raises(TypeError, 'framework="pt"'):
        list(release.tensors())

    # Passes may be abandoned, or run side by side.
    one, other = release.tensors(framework="pt"), release.tensors(framework="pt")
    next(one)
    assert all(same(tensor, model[name]) for name, tensor in other)
    assert all(same(tensor, model[name]) for name, tensor in one)

    state: dict[str, Any] = {name: torch.zeros_like(t) for name, t in model.items()}
    state["large"] = torch.nn.Parameter(state["large"])
    state["tied"] = state["cube"]
    release.load_into(state)
    assert all(same(state[name].detach(), model[name]) for name in model)
    for into in (
        torch.zeros(3000, 1000),
        torch.zeros(1000, 3000).T,
        torch.zeros(3000, 1000, dtype=torch.float64),
        numpy.zeros((3000, 1000), "f4"),
        numpy.zeros((3000, 1000), ">f4"),
    ):
        release.load_into({"large": into}, lambda *_: (1, 50, 1050))
        assert (numpy.asarray(into) == model["large"][:, 50:1050].numpy()).all()
    with raises(kettle.KettleError, "such as absent", 3):
        release.load_into({"absent": torch.zeros(1), "scalar": torch.tensor(0)})
    with raises(ValueError, "(3000, 1100)"):
        release.load_into({"large": torch.zeros(1100, 3000)})
    tied = dict.fromkeys(list(second)[2:4], torch.zeros(3, dtype=torch.int64))
    with raises(ValueError, "are tied"):
        release.load_into(tied)
    release.load_into(dict.fromkeys(tied, torch.zeros(0)), lambda *_: (0, 0, 0))
    with raises(ValueError, "no memory"):
        release.load_into({"large": torch.zeros(3000, 1100, device="meta")})
    unfinished = release.tensors(framework="pt")
    next(unfinished)

assert all(same(tensor, model[name]) for name, tensor in whole.items())
with raises(ValueError, "closed"):
    next(unfinished)
with raises(ValueError, "closed"):
    release.read("empty")

# A forked worker keeps its tensors, whatever its parent drops.
dropped, tell = os.pipe()
expected = model["large"].numpy().tobytes()
if (worker := os.fork()) == 0:
    os.read(dropped, 1)
    os._exit(whole["large"].numpy().tobytes() != expected)
whole.clear()
os.write(tell, b".")
assert os.waitpid(worker, 0)[1] == 0

twice = kettle.open(target, include="*.safetensors")
with raises(kettle.KettleError, "choose the files", 2), twice:
    list(twice.tensors(framework="pt"))

with kettle.open(add({"a.safetensors": save({"a": torch.zeros(4, 0)})})) as release:
    release.load_into({"a": numpy.zeros((4, 0), "f4")})
    assert dict(release.tensors(lambda *_: (0, 1, 3)))["a"].shape == (2, 0)

# The index decides, whatever the shards are called.
INDEX = "model.safetensors.index.json"
shards = {
    f"model-0000{n}-of-00002.safetensors": name for n, name in [(1, "a"), (2, "b")]
}
indexed = {path: save({name: torch.ones(1)}) for path, name in shards.items()}
indexed[INDEX] = json.dumps({"weight_map": {n: p for p, n in shards.items()}}).encode()
stale = save({"a": torch.zeros(1), "c": torch.zeros(1)})
with kettle.open(add(indexed | {"model-00001-of-00003.safetensors": stale})) as release:
    assert {n: t.item() for n, t in release.tensors()} == {"a": 1, "b": 1}
del indexed["model-00002-of-00002.safetensors"]
partial = add(indexed)
with (
    raises(kettle.KettleError, "lacks model-00002", 3),
    kettle.open(partial) as release,
):
    list(release.tensors())
with kettle.open(partial, exclude=INDEX) as release:
    assert [name for name, _ in release.tensors()] == ["a"]

shard = files["model-1.safetensors"]
for content in b"", shard[:5], shard[:-1], shard + b".", b"\xff" * 99, shard[:9] + b"?":
    broken = kettle.open(add({"model.safetensors": content, "config.json": b"{}"}))
    with raises(kettle.KettleError, "not a valid safetensors file", 2), broken:
        list(broken.tensors())
with raises(kettle.KettleError, "org/absent", 3):
    kettle.open("org/absent")
