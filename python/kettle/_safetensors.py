"""Finding tensors, and slices of them, in a file of the safetensors format."""

import json
import math
import operator
import struct
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from importlib import import_module
from types import EllipsisType
from typing import Any, NamedTuple

from kettle._command import KettleError
from kettle._stream import Extent

INVALID, NOT_FOUND = 2, 3
"""The command's exit codes for a release that cannot be used, and for what it lacks."""
FIRST_LOOK = 64 << 10
"""Most headers are shorter."""
MAX_HEADER = 100_000_000
"""The format's own limit."""

Choice = None | EllipsisType | tuple[int, int, int]
"""Nothing of a tensor, all of it, or the indexes from start to stop of a dimension."""


class Type(NamedTuple):
    size: int
    torch: str
    numpy: str | None


TYPES = {
    "BOOL": Type(1, "bool", "?"),
    "U8": Type(1, "uint8", "u1"),
    "I8": Type(1, "int8", "i1"),
    "U16": Type(2, "uint16", "<u2"),
    "I16": Type(2, "int16", "<i2"),
    "U32": Type(4, "uint32", "<u4"),
    "I32": Type(4, "int32", "<i4"),
    "U64": Type(8, "uint64", "<u8"),
    "I64": Type(8, "int64", "<i8"),
    "F16": Type(2, "float16", "<f2"),
    "F32": Type(4, "float32", "<f4"),
    "F64": Type(8, "float64", "<f8"),
    "C64": Type(8, "complex64", "<c8"),
    "BF16": Type(2, "bfloat16", None),
    "F8_E4M3": Type(1, "float8_e4m3fn", None),
    "F8_E4M3FNUZ": Type(1, "float8_e4m3fnuz", None),
    "F8_E5M2": Type(1, "float8_e5m2", None),
    "F8_E5M2FNUZ": Type(1, "float8_e5m2fnuz", None),
    "F8_E8M0": Type(1, "float8_e8m0fnu", None),
    "F4": Type(1, "float4_e2m1fn_x2", None),
}


@dataclass(frozen=True)
class Tensor:
    """A tensor, or a slice of one, and where its file has it."""

    name: str
    dtype: str
    shape: tuple[int, ...]
    extent: Extent

    def cut(self, choice: Choice) -> "Tensor":
        """Return a slice of a whole tensor."""
        if choice is ...:
            return self
        try:
            dim, start, stop = map(operator.index, choice or ())
            fits = 0 <= start <= stop <= self.shape[dim]
        except (TypeError, ValueError, IndexError):
            fits = False
        if not fits:
            raise ValueError(
                f"select gave {choice!r} for {self.name}, whose shape is "
                f"{self.shape}; give None, ... or (dim, start, stop)"
            )
        dim %= len(self.shape)
        step = math.prod(self.shape[dim + 1 :]) * TYPES[self.dtype].size
        length, stride = (stop - start) * step, self.shape[dim] * step
        rows = math.prod(self.shape[:dim])
        if stop - start == self.shape[dim]:
            return self
        extent = Extent(self.extent.offset + start * step, length, stride, rows)
        shape = (*self.shape[:dim], stop - start, *self.shape[dim + 1 :])
        return Tensor(self.name, self.dtype, shape, extent)

    def rows(self, start: int, stop: int) -> "Tensor":
        """Return some indexes of the first dimension, also of a slice."""
        offset, length, stride, rows = self.extent
        if rows == 1:
            step = length // self.shape[0]
            length = (stop - start) * step
            extent = Extent(offset + start * step, length, length, 1)
        else:
            each = rows // self.shape[0]
            offset += start * each * stride
            extent = Extent(offset, length, stride, (stop - start) * each)
        return Tensor(self.name, self.dtype, (stop - start, *self.shape[1:]), extent)

    def blocks(self, size: int) -> Iterator[tuple["Tensor", slice | EllipsisType]]:
        """Yield runs of rows of about so many bytes, each with its place in the tensor."""
        if self.extent.size <= size:
            yield self, ...
            return
        count = max(self.shape[0] * size // self.extent.size, 1)
        for start in range(0, self.shape[0], count):
            stop = min(start + count, self.shape[0])
            yield self.rows(start, stop), slice(start, stop)

    def within(self, file: Any, framework: str) -> Any:
        """Return a view of a whole tensor, in a buffer that has all of its file."""
        start = self.extent.offset
        return self.array(memoryview(file)[start : start + self.extent.size], framework)

    def array(self, buffer: Any, framework: str) -> Any:
        """Return a view of the tensor's bytes."""
        if not self.extent.size:
            return self.empty(framework)
        library, dtype = self._type(framework)
        return library.frombuffer(buffer, dtype=dtype).reshape(self.shape)

    def empty(self, framework: str) -> Any:
        """Return a new array in host memory, with the tensor's shape and type."""
        library, dtype = self._type(framework)
        if framework == "pt":
            return library.empty(self.shape, dtype=dtype, device="cpu")
        return library.empty(self.shape, dtype)

    def _type(self, framework: str) -> tuple[Any, Any]:
        kind = TYPES[self.dtype]
        if framework == "pt":
            torch = import_module("torch")
            return torch, getattr(torch, kind.torch)
        if kind.numpy is None:
            raise TypeError(
                f"{self.name} is {self.dtype}, which numpy does not have; "
                'use torch tensors, or framework="pt"'
            )
        return import_module("numpy"), kind.numpy


def read_header(path: str, size: int) -> Generator[int, bytes, list[Tensor]]:
    """Return a file's tensors in their order there. It asks for bytes as a Planner."""
    try:
        if size < 8:
            raise ValueError("it is too short")
        head = yield min(size, FIRST_LOOK)
        start = 8 + struct.unpack_from("<Q", head)[0]
        if start > min(size, MAX_HEADER):
            raise ValueError("its header is longer than the file, or than any may be")
        if start > len(head):
            head = yield start
        return _parse(json.loads(head[8:start]), start, size)
    except (ValueError, TypeError, KeyError, AttributeError, RecursionError) as error:
        message = f"{path} is not a valid safetensors file: {error}"
        raise KettleError(INVALID, message) from error


def _parse(header: Any, start: int, size: int) -> list[Tensor]:
    header.pop("__metadata__", None)
    tensors, at = [], 0
    for name, entry in sorted(header.items(), key=lambda item: item[1]["data_offsets"]):
        dtype, shape = entry["dtype"], tuple(entry["shape"])
        if dtype not in TYPES:
            raise ValueError(f"{name} has the unknown type {dtype}")
        if not all(type(count) is int and count >= 0 for count in shape):
            raise ValueError(f"{name} has the shape {shape}")
        if dtype == "F4" and shape:  # Torch counts pairs.
            shape = (*shape[:-1], shape[-1] // 2)
        length = math.prod(shape) * TYPES[dtype].size
        if entry["data_offsets"] != [at, at + length]:
            raise ValueError(f"{name} does not fit its shape, or the tensor before it")
        extent = Extent(start + at, length, length, 1)
        tensors.append(Tensor(name, dtype, shape, extent))
        at += length
    if start + at != size:
        raise ValueError(f"its tensors end at byte {start + at} of {size}")
    return tensors
