"""Torch tensors and numpy arrays, handled alike. Neither library is required."""

import ctypes
import os
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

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


def place(value: Any) -> object:
    """Return something that is equal for tensors which are tied."""
    if is_torch(value):
        return value.device, value.data_ptr(), value.shape, value.stride()
    return id(value)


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
