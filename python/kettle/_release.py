"""Loading a release's tensors as they arrive."""

import glob
import sys
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from types import TracebackType
from typing import Any, Literal

from kettle._arrays import framework
from kettle._command import KettleError, flags
from kettle._copier import BLOCK, Copier, copying
from kettle._filling import Filling, Select
from kettle._job import with_jobs_filter
from kettle._safetensors import INVALID, NOT_FOUND, Tensor, read_header
from kettle._shards import Filter, Listing
from kettle._stream import Planner, Stream, Wanted, run

CHANGED = 8
"""An exit code of the command."""
THREADS = 4
"""One thread copies about 8 GB a second, and the daemon needs the other cores."""


def open(
    target: str,
    *,
    include: str | Iterable[str] = (),
    exclude: str | Iterable[str] = (),
    timeout: float | None = None,
) -> "Release":
    """Open a release, to read its tensors as they arrive. They need no room on a disk.

    The target is anything that `kettle pull` takes. Use the result in a `with` block.
    A wait of over `timeout` seconds, here or in a method, raises KettleError(5).
    """
    return Release(target, with_jobs_filter(target, include, exclude), timeout)


class Release:
    """One version of a target. Every byte that its methods give has been verified."""

    version: str
    """The commit, as `kettle ls` shows it. It is empty for a URL or an identifier."""
    tag: str | None
    """Its tag, if it was published."""
    files: dict[str, int]
    """The size of each file, by its path."""

    def __init__(self, target: str, filter: Filter, timeout: float | None) -> None:
        self._target, self._timeout = target, timeout
        self._options = flags(filter.include, filter.exclude)
        stream = Stream([*self._options, "--", target], timeout)
        stream.await_release()
        self._idle: list[Stream] = [stream]
        self._busy: list[Stream] = []
        self._closed = False
        self._sum = stream.release["sum"]
        self.version, self.tag = stream.release["version"], stream.release.get("tag")
        self.files = {file["path"]: file["size"] for file in stream.release["files"]}
        if stream.release.get("alone"):
            filter = Filter(map(glob.escape, self.files))
        self._filter = filter
        self._shards: list[str] | None = None

    def __enter__(self) -> "Release":  # noqa: PYI034 (Self needs Python 3.11.)
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        trace: TracebackType | None,
    ) -> None:
        self.close()

    def close(self) -> None:
        """End the release's streams. Tensors that have been yielded stay valid."""
        self._closed = True
        for streams in self._idle, self._busy:
            while streams:
                streams.pop().close()

    def read(self, path: str) -> bytes:
        """Return the content of one file, such as config.json."""
        if path not in self.files:
            raise KettleError(NOT_FOUND, f"{self._target} has no file {path!r}")

        def plan(path: str, size: int) -> Planner:
            yield from ()
            return Wanted([(None, run(0, size))], whole=True)

        return b"".join([bytes(buffer) for _, buffer in self._read([path], plan)])

    def tensors(
        self, select: Select | None = None, framework: Literal["numpy", "pt"] = "numpy"
    ) -> Iterator[tuple[str, Any]]:
        """Yield the name and the value of each tensor as it arrives, in any order.

        `select(name, shape)` returns None to skip a tensor, `...` for all of it, or
        `(dim, start, stop)` for a slice. Little else is fetched.

        A value stays valid for as long as you keep it. Drop each one that you have
        copied, so that its memory is used again.
        """
        if framework not in ("numpy", "pt"):
            raise ValueError(f'framework is {framework!r}; give "numpy" or "pt"')
        yield from self._values(self._model(), select, framework)

    def load_into(self, state: Mapping[str, Any], select: Select | None = None) -> None:
        """Copy tensors into those of a state dict, in place and as they arrive.

        The values may be torch tensors on any device, or numpy arrays. Only the tensors
        that `state` names are fetched, or the slices of them that `select` gives.

        Values are cast only among F16, BF16, F32 and F64. It raises KettleError(3) if
        the release lacks a tensor, unless that is tied to one that it has. After any
        error, `state` may have some old and some new values.
        """
        filling = Filling(self._target, state, select, exact=False)
        copying(partial(self._fill, filling), THREADS)
        if filling.find_prefix():
            copying(partial(self._fill, filling), THREADS)
        filling.check_shared()
        filling.check_complete()

    def _fill(self, filling: Filling, copier: Copier) -> None:
        def divide(part: Tensor) -> Iterator[tuple[Any, Tensor]]:
            filling.accept(part)
            arrays = list(filling.destinations(part))
            for block, rows in part.blocks(BLOCK):
                yield (block, [array[rows] for array in arrays]), block

        with closing(self._tensors(self._model(), filling.choose, divide)) as blocks:
            for (block, arrays), buffer in blocks:
                for into in arrays:
                    if block.extent.size:
                        copier.copy(into, block.array(buffer, framework(into)))
                del buffer

    def _listing(self) -> Listing:
        return Listing(self._target, self.files, self.read, self._filter)

    def _model(self) -> list[str]:
        self._shards = self._shards or self._listing().model()
        return self._shards

    def _headers(self, paths: Sequence[str]) -> list[Tensor]:
        found: list[Tensor] = []

        def plan(path: str, size: int) -> Planner:
            found.extend((yield from read_header(path, size)))
            return Wanted([], whole=False)

        list(self._read(paths, plan))
        return found

    def _values(
        self, paths: Sequence[str], select: Select | None, framework: str
    ) -> Iterator[tuple[str, Any]]:
        for tensor, buffer in self._tensors(paths, select, lambda t: [(t, t)]):
            yield tensor.name, tensor.array(buffer, framework)
            del buffer

    def _tensors(
        self,
        paths: Sequence[str],
        select: Select | None,
        divide: Callable[[Tensor], Iterable[tuple[Any, Tensor]]],
    ) -> Generator[tuple[Any, Any], None, None]:
        """Yield the label and the bytes of each part that `divide` makes of a slice."""
        homes: dict[str, str] = {}

        def plan(path: str, size: int) -> Planner:
            wanted = Wanted([], whole=True)
            for tensor in (yield from read_header(path, size)):
                choice = select(tensor.name, tensor.shape) if select else ...
                part = None if choice is None else tensor.cut(choice)
                wanted.whole = wanted.whole and part is tensor
                if part is None:
                    continue
                if homes.setdefault(tensor.name, path) != path:
                    raise KettleError(
                        INVALID,
                        f"both {homes[tensor.name]} and {path} have a tensor "
                        f"{tensor.name}; choose the files with include or exclude",
                    )
                wanted.extents += [(label, p.extent) for label, p in divide(part)]
            return wanted

        return self._read(paths, plan)

    def _read(
        self, paths: Sequence[str], plan: Callable[[str, int], Planner]
    ) -> Generator[tuple[Any, Any], None, None]:
        """Make one pass. A stream whose pass is cut short is not used again."""
        listed = list(self.files.items())
        indexes = {path: index for index, (path, _) in enumerate(listed)}
        stream = self._take_stream()
        self._busy.append(stream)
        finished = False
        try:
            for item in stream.read(
                [indexes[path] for path in paths], lambda index: plan(*listed[index])
            ):
                yield item
                del item
                if self._closed or not stream.is_own():
                    raise ValueError("the release was closed, or the process forked")
            finished = True
        finally:
            if stream in self._busy:
                self._busy.remove(stream)
                if finished:
                    self._idle.append(stream)
                else:
                    self._abandon(stream)

    def _abandon(self, stream: Stream) -> None:
        """Close a stream. A published step is spared only while some stream has it."""
        stream.close()
        needs_one = self.tag and not self._idle and not self._busy and not self._closed
        if needs_one and stream.is_own() and not sys.is_finalizing():
            with suppress(OSError):  # The next pass tries again.
                self._idle.append(self._start_stream())
            if self._closed:  # Another thread has done that meanwhile.
                self.close()

    def _start_stream(self) -> Stream:
        pin = [f"--commit={self.version}"] if self.version else []
        return Stream([*self._options, *pin, "--", self._target], self._timeout)

    def _take_stream(self) -> Stream:
        if self._closed:
            raise ValueError("the release is closed")
        with ExitStack() as replaced:  # Those hold the step until the new one does.
            while self._idle:
                stream = self._idle.pop()
                if stream.is_own() and stream.is_unused():
                    break
                replaced.callback(stream.close)
            else:
                stream = self._start_stream()
            opened = stream.await_release()
        if opened["sum"] != self._sum:
            stream.close()
            message = f"{self._target} has changed since it was opened; open it again"
            raise KettleError(CHANGED, message)
        return stream
