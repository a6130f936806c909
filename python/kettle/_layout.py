"""Dividing tensors among safetensors files.

The result depends only on the tensors' names, types and shapes. So the same tensors
give the same identifier, and any change here changes the identifiers of later steps.
"""

import hashlib
import json
import math
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from kettle._arrays import type_of
from kettle._safetensors import TYPES, Tensor
from kettle._shards import INDEX
from kettle._stream import run

SHARD_SIZE = 128 << 20
"""Shards are small, since one core must take each file's SHA-256."""
USUAL_SHARDS = 64
"""Larger models get larger shards, since each shard takes open descriptors."""


@dataclass(frozen=True)
class File:
    """A file to publish: some bytes, and then any tensors."""

    path: str
    head: bytes
    tensors: tuple[Tensor, ...] = ()

    @property
    def size(self) -> int:
        return len(self.head) + sum(tensor.extent.size for tensor in self.tensors)


def lay_out(state: Mapping[str, Any], own_part: int | None) -> list[File]:
    """Return the shards of a model and their index, or the shards of one part alone."""
    groups = _group([_describe(name, state[name]) for name in sorted(state)])
    if own_part is None and len(groups) == 1:
        return [_shard("model.safetensors", groups[0])]
    stem = "model" if own_part is None else f"model-part{own_part:05}"
    shards = [
        _shard(f"{stem}-{number:05}-of-{len(groups):05}.safetensors", group)
        for number, group in enumerate(groups, 1)
    ]
    return [*shards, _index(shards)] if own_part is None and shards else shards


def digest(shards: Sequence[File]) -> str:
    """Stand for the names, types and shapes of some shards' tensors."""
    return hashlib.sha256(b"".join(shard.head for shard in shards)).hexdigest()


def _describe(name: str, value: Any) -> Tensor:
    if not isinstance(name, str) or name == "__metadata__":
        raise ValueError(f"a tensor cannot have the name {name!r}")
    dtype, shape = type_of(name, value), tuple(value.shape)
    return Tensor(name, dtype, shape, run(0, math.prod(shape) * TYPES[dtype].size))


def _group(tensors: list[Tensor]) -> list[list[Tensor]]:
    limit = max(SHARD_SIZE, sum(t.extent.size for t in tensors) // USUAL_SHARDS)
    groups: list[list[Tensor]] = []
    room = -1
    for tensor in tensors:
        if tensor.extent.size > room:
            groups.append([])
            room = limit
        groups[-1].append(tensor)
        room -= tensor.extent.size
    return groups


def _shard(path: str, tensors: list[Tensor]) -> File:
    tensors = sorted(tensors, key=lambda t: -TYPES[t.dtype].size)  # Each is aligned.
    header: dict[str, Any] = {"__metadata__": {"format": "pt"}}
    at = 0
    for t in tensors:
        shape = (*t.shape[:-1], t.shape[-1] * 2) if t.dtype == "F4" else t.shape
        offsets = at, at + t.extent.size
        header[t.name] = {"dtype": t.dtype, "shape": shape, "data_offsets": offsets}
        at = offsets[1]
    text = json.dumps(header, separators=(",", ":"), ensure_ascii=False).encode()
    text += b" " * (-len(text) % 8)
    head = struct.pack("<Q", len(text)) + text
    placed = []
    for t in tensors:
        extent = run(len(head) + header[t.name]["data_offsets"][0], t.extent.size)
        placed.append(Tensor(t.name, t.dtype, t.shape, extent))
    return File(path, head, tuple(placed))


def _index(shards: list[File]) -> File:
    size = sum(shard.size - len(shard.head) for shard in shards)
    homes = {tensor.name: shard.path for shard in shards for tensor in shard.tensors}
    index = {"metadata": {"total_size": size}, "weight_map": homes}
    return File(INDEX, json.dumps(index, indent=2, sort_keys=True).encode() + b"\n")
