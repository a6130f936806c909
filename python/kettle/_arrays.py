"""Torch tensors and numpy arrays, handled alike. Neither library is required."""

import ctypes
from collections.abc import Iterable
from typing import Any, NamedTuple

from kettle._safetensors import TYPES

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
        if (
            _is_plain(value)
            and not has_memory(value)
            and (value.is_cpu or value.is_cuda)
        ):
            raise ValueError(f"{name} has no memory, since its storage has been freed")
        found = _BY_TORCH_TYPE.get(str(value.dtype))
    else:
        little = value.dtype.newbyteorder("<")
        found = next(
            (n for n, k in TYPES.items() if k.numpy and little == k.numpy), None
        )
    if found is None:
        raise TypeError(f"{name} is {value.dtype}, which safetensors does not have")
    return found


def has_memory(value: Any) -> bool:
    """Say whether a value's elements are where `place` says.

    A subclass that wraps other tensors has no memory of its own, and FSDP frees that of
    a parameter between its uses.
    """
    if not is_torch(value) or not value.numel():
        return True
    try:
        storage = value.untyped_storage()
        start = storage.data_ptr()
        return bool(start) and place(value).span()[1] <= start + storage.nbytes()
    except RuntimeError:
        return False


def address(value: Any) -> int:
    """Return where a value begins, if it is one plain run of host memory, or else 0."""
    if not is_torch(value):
        is_array = hasattr(value, "ctypes")  # A scalar of numpy is none.
        is_plain = is_array and value.flags.c_contiguous and value.dtype.isnative
        return int(value.ctypes.data) if is_plain else 0
    is_plain = _is_plain(value) and value.is_cpu
    is_lazy = value.is_conj() or value.is_neg()
    return value.data_ptr() if is_plain and not is_lazy and value.is_contiguous() else 0


def _is_plain(tensor: Any) -> bool:
    return type(tensor.data).__name__ == "Tensor"


def same_bits(first: Any, second: Any) -> bool:
    """Compare two values of one shape and type."""

    def dense(value: Any) -> Any:
        if is_torch(value):
            return value.detach().cpu().resolve_conj().resolve_neg().contiguous()
        return value.astype(value.dtype.newbyteorder("<"), order="C", copy=False)

    both = dense(first), dense(second)
    starts = [ctypes.c_void_p(place(value).address) for value in both]
    return not ctypes.CDLL(None).memcmp(*starts, ctypes.c_size_t(first.nbytes))
