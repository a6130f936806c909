"""Copying arrived tensors into a program's own."""

import ctypes
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from kettle._arrays import addresses, framework, is_torch
from kettle._safetensors import Tensor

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
        self._copies: deque[Future[int]] = deque()

    def copy(self, tensor: Tensor, buffer: Any, into: Any) -> None:
        """Begin to copy a buffer into an array of the tensor's shape."""
        if not tensor.extent.size:
            return
        source = tensor.array(buffer, framework(into))
        ends = addresses(into, source)
        if ends is None and is_torch(into):
            into.copy_(source)
        elif ends is None:
            into[...] = source
        elif len(buffer) < MIN_SHARED:
            ctypes.memmove(ends[0], buffer, len(buffer))
        else:
            if len(self._copies) == THREADS:
                self._copies.popleft().result()
            copy = self._threads.submit(ctypes.memmove, ends[0], buffer, len(buffer))
            self._copies.append(copy)

    def finish(self) -> None:
        """Wait for the copies. Their arrays must stay alive until then."""
        self._threads.shutdown()
