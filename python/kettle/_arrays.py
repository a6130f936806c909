"""Torch tensors and numpy arrays, handled alike. Neither library is required."""

import ctypes
import os
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from kettle._safetensors import TYPES

BLOCK = 8 << 20
"""How many bytes a thread copies at a time."""
MAX_THREADS = 8
"""More gain little, since the memory is then the limit."""

_BY_TORCH_TYPE = {f"torch.{kind.torch}": name for name, kind in TYPES.items()}


def is_torch(value: Any) -> bool:
    return hasattr(value, "copy_")


def is_distributed(value: Any) -> bool:
    """Say whether a value is a DTensor, of which this rank may have only a shard."""
    return hasattr(value, "full_tensor")


class Place(NamedTuple):
    """Where a value's elements are. It is equal for tensors which are tied."""

    device: str
    address: int
    item_size: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    """In bytes. Those of numpy may be negative."""

    def span(self) -> tuple[int, int]:
        """Return the first address that a value with any elements uses, and the end."""
        reach = [(n - 1) * s for n, s in zip(self.shape, self.strides, strict=True)]
        start = self.address + sum(r for r in reach if r < 0)
        return start, start + sum(map(abs, reach)) + self.item_size

    def may_repeat(self) -> bool:
        """Say whether two elements may have one address, as after `expand`."""
        taken = self.item_size
        for stride, n in sorted(zip(map(abs, self.strides), self.shape, strict=True)):
            if n > 1 and stride < taken:
                return all(self.shape)
            taken += (n - 1) * stride
        return False


def place(value: Any) -> Place:
    shape, size = tuple(value.shape), value.itemsize
    if not is_torch(value):
        return Place("cpu", value.ctypes.data, size, shape, value.strides)
    strides = tuple(stride * size for stride in value.stride())
    return Place(str(value.device), value.data_ptr(), size, shape, strides)


def entangled(places: Iterable[Place]) -> list[Place]:
    """Return the places whose spans overlap. They may still share no element."""
    runs: list[list[Place]] = []
    device, reached = "", 0
    for p in sorted(places, key=lambda p: (p.device, p.span())):
        if all(p.shape):
            start, end = p.span()
            if p.device != device or start >= reached:
                runs.append([])
                device, reached = p.device, end
            runs[-1].append(p)
            reached = max(reached, end)
    return [p for run in runs if len(run) > 1 for p in run]


def framework(value: Any) -> str:
    return "pt" if is_torch(value) else "numpy"


def type_of(name: str, value: Any) -> str:
    """Return the name that the safetensors format has for a value's type."""
    if not hasattr(value, "dtype") or not hasattr(value, "shape"):
        raise TypeError(f"{name} is a {type(value).__name__}, and not a tensor")
    if is_torch(value):
        if value.is_meta:
            raise ValueError(f"{name} has no memory, since it is on the meta device")
        if str(value.layout) != "torch.strided":
            raise TypeError(f"{name} is not dense, but {value.layout}")
        found = _BY_TORCH_TYPE.get(str(value.dtype))
    else:
        little = value.dtype.newbyteorder("<")
        found = next(
            (n for n, k in TYPES.items() if k.numpy and little == k.numpy), None
        )
    if found is None:
        raise TypeError(f"{name} is {value.dtype}, which safetensors does not have")
    return found


def copy_all(pairs: Iterable[tuple[Any, Any]]) -> None:
    """Copy the second of each pair into the first, and return once all are copied.

    The two have one shape and one type. Plain memory is copied on threads of our own,
    since numpy has none, and torchrun leaves torch only one.
    """
    threads = min(len(os.sched_getaffinity(0)), MAX_THREADS)
    in_use = []  # The threads have only addresses.
    with ThreadPoolExecutor(threads) as pool:
        for into, source in pairs:
            if into.nbytes > BLOCK // 64 and (ends := addresses(into, source)):
                in_use.append((into, source))
                for at in range(0, into.nbytes, BLOCK):
                    size = min(BLOCK, into.nbytes - at)
                    pool.submit(ctypes.memmove, ends[0] + at, ends[1] + at, size)
            elif is_torch(into):
                into.detach().copy_(source.detach())
            else:
                into[...] = source


def addresses(into: Any, source: Any) -> tuple[int, int] | None:
    """Return where two values begin, if a copy of their bytes is a copy of them."""
    if not is_torch(into) and not into.flags.writeable:
        return None
    ends = _address(into), _address(source)
    return ends if all(ends) and into.dtype == source.dtype else None


def _address(value: Any) -> int:
    if not is_torch(value):
        return int(value.ctypes.data) if value.flags.c_contiguous else 0
    is_plain = type(value.data).__name__ == "Tensor" and value.is_cpu
    is_lazy = value.is_conj() or value.is_neg()
    return value.data_ptr() if is_plain and not is_lazy and value.is_contiguous() else 0
