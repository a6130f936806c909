"""Reading tensors from files on this machine.

No file is mapped, since a disk's error would then end the program with SIGBUS.
"""

import ctypes
import errno
import mmap
import os
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from kettle._arrays import address, framework
from kettle._command import KettleError
from kettle._copier import MIN_SHARED, Copier, copying
from kettle._safetensors import Choice, Tensor, read_header

DISK = 7
"""The command's exit code for a failure of a local disk."""
STAGED = 32 << 20
"""About how much is read at a time for an array that the kernel cannot write to."""
COMPARED = 1 << 20
"""How much of two tensors a thread compares at a time. It fits the core's cache."""


class Slice(NamedTuple):
    """What `select` wants of a tensor in a file."""

    path: Path
    whole: Tensor
    choice: Choice
    part: Tensor


def header(path: Path, name: str) -> list[Tensor]:
    with path.open("rb") as file:
        reader = read_header(name, file.seek(0, os.SEEK_END))
        length = next(reader)
        try:
            while True:
                file.seek(0)
                length = reader.send(file.read(length))
        except StopIteration as end:
            return list(end.value)


class Reader:
    """Reads the files of one step, for one thread."""

    def __init__(self, title: str) -> None:
        self._title = title
        self._stage: Any = b""
        self._given: deque[tuple[mmap.mmap, weakref.ref[Any]]] = deque(maxlen=8)
        """The memory of the latest values, each with the buffer that its value keeps."""

    @contextmanager
    def errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno is None:  # It is a signal handler's, such as a TimeoutError.
                raise
            raise KettleError(DISK, f"cannot read {self._title}: {error}") from error

    def value(self, chosen: Slice, kind: str) -> Any:
        """Return a slice in memory of its own, which is used again once it is dropped.

        Touching a page for the first time costs several times as much as filling it.
        """
        size = chosen.part.extent.size
        if size < MIN_SHARED:
            value = chosen.part.empty(kind)
        else:
            for memory, user in self._given:
                if user() is None and size <= len(memory) <= 2 * size:
                    self._given.remove((memory, user))
                    break
            else:
                memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
            buffer = (ctypes.c_char * size).from_buffer(memory)
            self._given.append((memory, weakref.ref(buffer)))
            value = chosen.part.array(buffer, kind)
        copying(partial(self.read, chosen, value))
        return value

    def read(self, chosen: Slice, into: Any, copier: Copier) -> None:
        """Begin to read a slice into an array of its shape and type."""
        path, whole, choice, part = chosen
        if not part.extent.size:
            return
        if part.extent.rows == 1 and address(into):
            self._begin(path, part, address(into), into, copier)
            return
        source, columns = part, None
        if part.extent.rows > 1 and isinstance(choice, tuple):
            # One read of whole rows is far quicker than a read for each row's share.
            dim, start, stop = choice
            source = whole
            columns = (slice(None),) * (dim % len(whole.shape)) + (slice(start, stop),)
        for block, rows in source.blocks(STAGED):
            if len(self._stage) < block.extent.size:
                size = max(block.extent.size, STAGED)
                self._stage = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
            buffer = (ctypes.c_char * block.extent.size).from_buffer(self._stage)
            self._begin(path, block, ctypes.addressof(buffer), buffer, copier)
            copier.wait()
            value = block.array(buffer, framework(into))
            copier.copy(into[rows], value[columns] if columns else value)
            copier.wait()

    def differ(self, first: Slice, second: Slice) -> bool:
        """Compare the bits of two slices of one shape and type."""
        differences = []

        def compare(start: int, length: int) -> None:
            for at in range(start, start + length, COMPARED):
                size = min(COMPARED, start + length - at)
                if self._bytes(first, at, size) != self._bytes(second, at, size):
                    differences.append(at)

        copying(lambda copier: copier.divide(first.part.extent.size, compare))
        return bool(differences)

    def _bytes(self, chosen: Slice, start: int, size: int) -> bytearray:
        """Return some bytes of a slice, as if its rows lay together."""
        offset, length, stride, _ = chosen.part.extent
        view = memoryview(content := bytearray(size))
        with self.errors(), chosen.path.open("rb", buffering=0) as file:
            while view:
                row, column = divmod(start + size - len(view), length)
                run, view = view[: length - column], view[length - column :]
                _fill(run, file.fileno(), offset + row * stride + column)
        return content

    def _begin(
        self, path: Path, tensor: Tensor, into: int, owner: object, copier: Copier
    ) -> None:
        job = partial(self._read_block, path, tensor.extent.offset, into, owner)
        copier.divide(tensor.extent.size, job)

    def _read_block(
        self, path: Path, offset: int, into: int, owner: object, start: int, size: int
    ) -> None:
        view = memoryview((ctypes.c_char * size).from_address(into + start))
        # With a descriptor of its own, a job can read no file that has taken its number.
        with self.errors(), path.open("rb", buffering=0) as file:
            _fill(view, file.fileno(), offset + start)


def _fill(view: memoryview, fd: int, offset: int) -> None:
    while view:
        if not (count := os.preadv(fd, [view], offset)):
            raise OSError(errno.EIO, "a file has been cut short")
        view, offset = view[count:], offset + count
