"""The memory that a program shares with the daemon."""

import bisect
import ctypes
import errno
import mmap
import os
import weakref
from collections import deque

ALIGNMENT = 256
_MFD_CLOEXEC_AND_SEALING = 3

_forks = 0
"""Counts the forks of this process. A child shares the memory, and does not copy it."""


def _count_fork() -> None:
    global _forks
    _forks += 1


os.register_at_fork(before=_count_fork)


def create(name: str = "kettle") -> int:
    """Return an empty memfd. Some builds of Python lack os.memfd_create."""
    libc = ctypes.CDLL(None, use_errno=True)
    fd: int = libc.memfd_create(name.encode(), _MFD_CLOEXEC_AND_SEALING)
    if fd < 0:
        raise OSError(ctypes.get_errno(), "cannot make memory to share with Kettle")
    return fd


class Memory:
    """Gives out parts of a memfd, which must stay open until `close`.

    Touching a page for the first time costs more than filling it. So a part is used
    again, lowest first, but only once the program has dropped every view of it.
    """

    def __init__(self, fd: int, size: int) -> None:
        machine = os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE
        self._size = _round_up(min(size, machine), mmap.PAGESIZE)
        os.ftruncate(fd, self._size)
        self._map = mmap.mmap(fd, self._size)
        self._free = [(0, self._size)]
        """The start and the end of each free run, in order. No two touch."""
        self._dropped: deque[tuple[int, int]] = deque()
        """Parts that are free, but not yet in `_free`. Any thread may add one."""
        self._closed = False
        self._fd, self._allocated = fd, 0

    def take(self, size: int) -> int:
        """Return the start of a part that is the caller's until it calls `view`."""
        self._gather()
        size = _round_up(size, ALIGNMENT)
        for i, (start, end) in enumerate(self._free):
            if end - start >= size:
                self._free[i : i + 1] = [(start + size, end)] * (end > start + size)
                self._allocate(start + size)
                return start
        raise OSError(errno.ENOMEM, "the tensors that are kept do not fit in memory")

    def view(self, start: int, size: int) -> "ctypes.Array[ctypes.c_char]":
        """Return a buffer for a part, which is free again once the buffer is dropped.

        A memoryview would not do: an array that is made from one does not keep it.
        """
        buffer = (ctypes.c_char * size).from_buffer(self._map, start)
        drop = weakref.finalize(buffer, self._drop, start, size, _forks)
        drop.atexit = False  # type: ignore[misc]  # Other threads may use it until then.
        return buffer

    def is_unused(self) -> bool:
        """Say whether every part is free."""
        self._gather()
        return self._free == [(0, self._size)]

    def close(self) -> None:
        """Return the free parts to the system, and the others as they are dropped."""
        self._closed = True
        self._gather()
        for start, end in self._free:
            self._discard(start, end)

    def _allocate(self, end: int) -> None:
        """Take pages before the daemon writes to them, or they count toward its limit."""
        if end > self._allocated:
            end = _round_up(end, mmap.PAGESIZE)
            os.posix_fallocate(self._fd, self._allocated, end - self._allocated)
            self._allocated = end

    def _drop(self, start: int, size: int, forks: int) -> None:
        if forks != _forks:  # Another process may still have a view of it.
            return
        end = start + _round_up(size, ALIGNMENT)
        if self._closed:
            self._discard(start, end)
        else:
            self._dropped.append((start, end))

    def _discard(self, start: int, end: int) -> None:
        start, end = _round_up(start, mmap.PAGESIZE), end - end % mmap.PAGESIZE
        if start < end:
            self._map.madvise(mmap.MADV_REMOVE, start, end - start)

    def _gather(self) -> None:
        while self._dropped:
            start, end = self._dropped.popleft()
            i = bisect.bisect(self._free, (start, end))
            if i < len(self._free) and self._free[i][0] == end:
                end = self._free.pop(i)[1]
            if i and self._free[i - 1][1] == start:
                i -= 1
                start = self._free.pop(i)[0]
            self._free.insert(i, (start, end))


def _round_up(number: int, unit: int) -> int:
    return -(-number // unit) * unit
