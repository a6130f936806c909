"""Loading a release's tensors as they arrive."""

import json
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from types import TracebackType
from typing import Any, Literal

from kettle._arrays import is_torch, place
from kettle._command import KettleError, flags
from kettle._copier import Copier
from kettle._safetensors import INVALID, Choice, Tensor, read_header
from kettle._stream import Planner, Stream, Wanted, run

NOT_FOUND, CHANGED = 3, 8
"""Exit codes of the command."""
INDEX = "model.safetensors.index.json"
BLOCK = 8 << 20
"""About how much of a tensor `load_into` copies at a time."""

Select = Callable[[str, tuple[int, ...]], Choice]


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
    return Release(target, flags(include, exclude), timeout)


class Release:
    """One version of a target. Every byte that its methods give has been verified."""

    version: str
    """The commit, as `kettle ls` shows it. It is empty for a URL or an identifier."""
    tag: str | None
    """Its tag, if it was published."""
    files: dict[str, int]
    """The size of each file, by its path."""

    def __init__(self, target: str, options: list[str], timeout: float | None) -> None:
        self._target, self._options, self._timeout = target, options, timeout
        stream = Stream([*options, "--", target], timeout)
        self._idle: list[Stream] = [stream]
        self._busy: list[Stream] = []
        self._closed = False
        self._sum = stream.release["sum"]
        self.version, self.tag = stream.release["version"], stream.release.get("tag")
        self.files = {file["path"]: file["size"] for file in stream.release["files"]}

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
        for tensor, buffer in self._tensors(select, lambda tensor: [(tensor, tensor)]):
            yield tensor.name, tensor.array(buffer, framework)
            del buffer

    def load_into(self, state: Mapping[str, Any], select: Select | None = None) -> None:
        """Copy tensors into those of a state dict, in place and as they arrive.

        The values may be torch tensors on any device, or numpy arrays. Only the tensors
        that `state` names are fetched, or the slices of them that `select` gives.

        It raises KettleError(3) if the release lacks one, unless that is tied to one
        that it has. After any error, `state` may have some old and some new values.
        """
        state = dict(state)  # The copier relies on this to keep the values alive.
        found: set[str] = set()
        owners: dict[object, str] = {}
        twins: list[tuple[str, str, Any]] = []

        def choose(name: str, shape: tuple[int, ...]) -> Choice:
            if name not in state:
                return None
            found.add(name)
            return select(name, shape) if select else ...

        def divide(tensor: Tensor) -> Iterator[tuple[Any, Tensor]]:
            into = state[tensor.name]
            if tuple(into.shape) != tensor.shape:
                raise ValueError(
                    f"{tensor.name} has the shape {tensor.shape} in {self._target}, "
                    f"and {tuple(into.shape)} in the state dict"
                )
            if is_torch(into):
                if into.is_meta:
                    raise ValueError(f"{tensor.name} has no memory; call to_empty")
                into = into.detach()
            owner = owners.setdefault(place(into), tensor.name)
            if owner != tensor.name:  # Two copies into one place could give a mixture.
                into = into.clone() if is_torch(into) else into.copy()
                twins.append((owner, tensor.name, into))
            if tensor.extent.size <= BLOCK:
                yield (tensor, into), tensor
                return
            count = max(tensor.shape[0] * BLOCK // tensor.extent.size, 1)
            for start in range(0, tensor.shape[0], count):
                block = tensor.rows(start, min(start + count, tensor.shape[0]))
                yield (block, into[start : start + count]), block

        copier = Copier()
        try:
            for (tensor, into), buffer in self._tensors(choose, divide):
                copier.copy(tensor, buffer, into)
                del buffer
        finally:
            copier.finish()
        for owner, name, value in twins:
            first = state[owner]
            if not ((first == value) | (first != first) & (value != value)).all():  # noqa: PLR0124
                raise ValueError(
                    f"{owner} and {name} are tied in the state dict, but differ in "
                    f"{self._target}; untie them, or leave one out"
                )
        loaded = {place(state[name]) for name in found}
        absent = [
            n
            for n, v in state.items()
            if not hasattr(v, "shape") or place(v) not in loaded
        ]
        if absent:
            raise KettleError(
                NOT_FOUND,
                f"{self._target} lacks {len(absent)} of the state dict's tensors, such "
                f"as {absent[0]}; leave those out of the dict",
            )

    def _tensors(
        self,
        select: Select | None,
        divide: Callable[[Tensor], Iterable[tuple[Any, Tensor]]],
    ) -> Iterator[tuple[Any, Any]]:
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

        shards = choose_shards(
            self._target, self.files, self.read, unfiltered=not self._options
        )
        return self._read(shards, plan)

    def _read(
        self, paths: Sequence[str], plan: Callable[[str, int], Planner]
    ) -> Iterator[tuple[Any, Any]]:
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
                    stream.close()

    def _take_stream(self) -> Stream:
        if self._closed:
            raise ValueError("the release is closed")
        while self._idle:
            stream = self._idle.pop()
            if stream.is_own() and stream.memory.is_unused():
                return stream
            stream.close()
        pin = [f"--commit={self.version}"] if self.version else []
        stream = Stream([*self._options, *pin, "--", self._target], self._timeout)
        if stream.release["sum"] != self._sum:
            stream.close()
            message = f"{self._target} has changed since it was opened; open it again"
            raise KettleError(CHANGED, message)
        return stream


def choose_shards(
    target: str,
    files: Collection[str],
    read: Callable[[str], bytes],
    *,
    unfiltered: bool = False,
) -> list[str]:
    """Return the files with the model. A repository may have other forms of it.

    If `files` is unfiltered, it must have all the shards that the index names, or none.
    """
    shards = [path for path in files if path.endswith(".safetensors")]
    count = len(shards)
    series = {f"model-{n + 1:05}-of-{count:05}.safetensors" for n in range(count)}
    if INDEX in files and set(shards) != series:  # A full series needs no index.
        try:
            named = set(json.loads(read(INDEX))["weight_map"].values())
        except (ValueError, KeyError, TypeError, AttributeError) as error:
            raise KettleError(INVALID, f"{INDEX} is not valid: {error}") from error
        present, absent = [p for p in shards if p in named], named.difference(files)
        if unfiltered and present and absent:
            raise KettleError(
                NOT_FOUND,
                f"{target} lacks {min(map(str, absent))}, which its index names; to read "
                f"the other shards, exclude {INDEX}",
            )
        shards = present or shards
    if not shards:
        message = f"{target} has no safetensors file; use kettle.pull"
        raise KettleError(NOT_FOUND, message)
    return shards
