"""Following a name, and copying each step into a worker's tensors."""

import os
from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import closing
from pathlib import Path
from typing import Any, Literal

from kettle._command import KettleError
from kettle._copier import Copier, copying
from kettle._filling import Filling, Select
from kettle._reader import Reader, Slice, header
from kettle._safetensors import INVALID, Tensor
from kettle._shards import Filter, Listing
from kettle._watch import Version, watch


def updates(
    name: str,
    *,
    skip: bool = False,
    include: str | Iterable[str] = (),
    exclude: str | Iterable[str] = (),
    timeout: float | None = None,
) -> Generator["Update", None, None]:
    """Yield the present step of a name, and then each new one, as `watch` does.

    Each is whole and verified on this machine, so using it waits for no other.
    It can be used until the loop asks for the next.
    """
    only = Filter(include, exclude)
    steps = watch(
        name, skip=skip, include=only.include, exclude=only.exclude, timeout=timeout
    )
    with closing(steps):
        for version in steps:
            with closing(Update(name, version, only)) as update:
                yield update


class Update:
    """One step, which is on this machine."""

    tag: str | None
    """Its tag, if it was published."""
    version: str
    """The commit, as `kettle ls` shows it."""
    path: Path
    """A read-only folder with its files."""

    def __init__(self, name: str, version: Version, filter: Filter) -> None:
        self.tag, self.version, self.path = version.tag, version.version, version.path
        self._title = f"{name.partition('@')[0]}@{self.tag or self.version}"
        self._closed = False
        self._filter = filter

    def close(self) -> None:
        self._closed = True

    def tensors(
        self, select: Select | None = None, framework: Literal["numpy", "pt"] = "numpy"
    ) -> Iterator[tuple[str, Any]]:
        """Yield the name and the value of each tensor, as `Release.tensors` does.

        A value has memory of its own, and stays valid while you keep it.
        """
        if framework not in ("numpy", "pt"):
            raise ValueError(f'framework is {framework!r}; give "numpy" or "pt"')
        reader = Reader(self._title)
        for path, tensor in self._list(reader):
            choice = select(tensor.name, tensor.shape) if select else ...
            if choice is not None:
                self._check_open()
                chosen = Slice(path, tensor, choice, tensor.cut(choice))
                yield tensor.name, reader.value(chosen, framework)

    def apply(self, state: Mapping[str, Any], select: Select | None = None) -> None:
        """Give every tensor of a state dict exactly this step's bits, in place.

        The values may be torch tensors on any device, or numpy arrays. `select` is as
        in `Release.tensors`. Tensors that only the step has are left out.

        Nothing is changed if a name, a shape or a type does not match. After any other
        error, such as an interrupt, `state` may be a mix until an `apply` succeeds.
        """
        filling = Filling(self._title, state, select, exact=True)
        reader = Reader(self._title)
        stored = self._list(reader)

        def choose() -> dict[str, Slice]:
            return {
                tensor.name: Slice(path, tensor, choice, tensor.cut(choice))
                for path, tensor in stored
                if (choice := filling.choose(tensor.name, tensor.shape)) is not None
            }

        chosen = choose()
        if filling.find_prefix():
            chosen = choose()
        firsts = {name: filling.accept(s.part).name for name, s in chosen.items()}
        filling.check_complete()
        for name, first in firsts.items():
            if name != first and reader.differ(chosen[name], chosen[first]):
                raise filling.untied(first, name)

        def fill(copier: Copier) -> None:
            for name in dict.fromkeys(firsts.values()):
                for into in filling.destinations(chosen[name].part):
                    reader.read(chosen[name], into, copier)

        copying(fill)
        filling.check_shared()

    def _check_open(self) -> None:
        if self._closed:
            raise ValueError(f"the loop has gone on from {self._title}")

    def _list(self, reader: Reader) -> list[tuple[Path, Tensor]]:
        """Return each tensor of the model with its file."""
        self._check_open()
        stored: dict[str, tuple[Path, Tensor]] = {}
        with reader.errors():
            files = dict.fromkeys(sorted(_walk(self.path, "")))
            listing = Listing(self._title, files, self._read, self._filter)
            for shard in listing.model():
                path = self.path / shard
                for tensor in header(path, shard):
                    if stored.setdefault(tensor.name, (path, tensor))[0] is not path:
                        raise KettleError(
                            INVALID,
                            f"two files of {self._title} have a tensor {tensor.name}; "
                            "choose the files with include or exclude",
                        )
        return list(stored.values())

    def _read(self, path: str) -> bytes:
        return (self.path / path).read_bytes()


def _walk(folder: str | Path, prefix: str) -> Iterator[str]:
    """Yield the path of each file. Unlike `rglob`, it hides no error."""
    with os.scandir(folder) as entries:
        for entry in entries:
            if entry.is_dir():
                yield from _walk(entry.path, f"{prefix}{entry.name}/")
            else:
                yield prefix + entry.name
