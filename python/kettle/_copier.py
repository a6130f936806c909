"""Copying arrived tensors into a program's own."""

import ctypes
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from importlib import import_module
from typing import Any

from kettle._arrays import is_torch
from kettle._safetensors import TYPES, Tensor

THREADS = 4
"""One thread copies about 8 GB a second."""
MIN_SHARED = 1 << 20
"""A shorter copy takes less time than handing it to a thread."""


class Copier:
    """Copies on threads of its own. Call `finish` in any case.

    Torch would use many threads too, but those spin while the next tensor is on its
    way, and take the cores from the daemon that is receiving it.
    """

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(THREADS, "kettle")
        self._copies: deque[Future[object]] = deque()

    def copy(self, tensor: Tensor, buffer: Any, into: Any) -> None:
        """Begin to copy a buffer into an array of the tensor's shape."""
        address = _plain_address(into, tensor) if len(buffer) >= MIN_SHARED else None
        if address is not None:
            if len(self._copies) == THREADS:
                self._copies.popleft().result()
            copy = self._threads.submit(ctypes.memmove, address, buffer, len(buffer))
            self._copies.append(copy)
        elif is_torch(into):
            into.copy_(tensor.array(buffer, "pt"))
        else:
            into[...] = tensor.array(buffer, "numpy")

    def finish(self) -> None:
        """Wait for the copies. Their arrays must stay alive until then."""
        self._threads.shutdown()


def _plain_address(array: Any, tensor: Tensor) -> int | None:
    """Return where an array keeps its values, if just as the tensor's file does."""
    kind = TYPES[tensor.dtype]
    if is_torch(array):
        torch = import_module("torch")
        plain = type(array) is torch.Tensor and array.layout == torch.strided
        if plain and array.is_cpu and array.dtype == getattr(torch, kind.torch):
            as_stored = array.is_contiguous() and not (
                array.is_conj() or array.is_neg()
            )
            return int(array.data_ptr()) if as_stored else None
    elif kind.numpy and array.dtype == kind.numpy and array.flags.carray:
        return int(array.ctypes.data)
    return None
