"""Following a name, and copying each step into a worker's tensors."""

import ctypes
import mmap
from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import closing
from pathlib import Path
from typing import Any, Literal

from kettle._arrays import (
    Place,
    copy_all,
    entangled,
    framework,
    is_distributed,
    is_torch,
    place,
    type_of,
)
from kettle._command import KettleError
from kettle._release import NOT_FOUND, Select, choose_shards
from kettle._safetensors import INVALID, Tensor, read_header
from kettle._watch import Version, watch

DISK = 7
"""The command's exit code for a failure of a local disk."""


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
    steps = watch(name, skip=skip, include=include, exclude=exclude, timeout=timeout)
    with closing(steps):
        for version in steps:
            with closing(Update(name, version)) as update:
                yield update


class Update:
    """One step, which is on this machine."""

    tag: str | None
    """Its tag, if it was published."""
    version: str
    """The commit, as `kettle ls` shows it."""
    path: Path
    """A read-only folder with its files."""

    def __init__(self, name: str, version: Version) -> None:
        self.tag, self.version, self.path = version.tag, version.version, version.path
        self._title = f"{name.partition('@')[0]}@{self.tag or self.version}"
        self._closed = False
        files = (path for path in self.path.rglob("*") if not path.is_dir())
        self._files = sorted(path.relative_to(self.path).as_posix() for path in files)

    def close(self) -> None:
        self._closed = True

    def tensors(
        self, select: Select | None = None, framework: Literal["numpy", "pt"] = "numpy"
    ) -> Iterator[tuple[str, Any]]:
        """Yield the name and the value of each tensor, as `Release.tensors` does.

        A value is a private mapping of the file, and stays valid while you keep it.
        """
        if framework not in ("numpy", "pt"):
            raise ValueError(f'framework is {framework!r}; give "numpy" or "pt"')
        for name, (tensor, memory) in self._map().items():
            if (value := _choose(tensor, memory, select, framework)) is not None:
                yield name, value

    def apply(self, state: Mapping[str, Any], select: Select | None = None) -> None:
        """Give every tensor of a state dict exactly this step's bits, in place.

        The values may be torch tensors on any device, or numpy arrays. `select` is as
        in `Release.tensors`. Tensors that only the step has are left out.

        Nothing is changed if a name, a shape or a type does not match. After any other
        error, such as an interrupt, `state` may be a mix until an `apply` succeeds.
        """
        stored = self._map()
        pairs: dict[Place, tuple[str, Any, Any]] = {}
        for name, into in state.items():
            dtype = _check_writable(name, into)
            if name not in stored:
                continue
            tensor, memory = stored[name]
            if tensor.dtype != dtype:
                raise self._mismatch(name, "type", tensor.dtype, dtype)
            if (value := _choose(tensor, memory, select, framework(into))) is None:
                continue
            if value.shape != into.shape:
                raise self._mismatch(name, "shape", (*value.shape,), (*into.shape,))
            twin, _, other = pairs.setdefault(place(into), (name, into, value))
            if twin != name and not _same_bits(value, other):
                raise ValueError(
                    f"{name} and {twin} are tied in the state dict, "
                    f"but differ in {self._title}"
                )
        if absent := [name for name in state if place(state[name]) not in pairs]:
            raise KettleError(
                NOT_FOUND,
                f"{self._title} lacks {len(absent)} of the state dict's tensors, such "
                f"as {absent[0]}; leave those out of the dict",
            )
        copy_all((into, value) for _, into, value in pairs.values())
        for name, into, value in (pairs[where] for where in entangled(pairs)):
            if not _same_bits(into, value):
                raise ValueError(
                    f"{name} shares memory with another tensor of the state dict, and "
                    f"the two differ there in {self._title}"
                )

    def _mismatch(self, name: str, what: str, its: object, own: object) -> ValueError:
        return ValueError(
            f"{name} has the {what} {its} in {self._title}, and {own} in the state dict"
        )

    def _map(self) -> dict[str, tuple[Tensor, mmap.mmap]]:
        """Return each tensor with its file's memory, by name."""
        if self._closed:
            raise ValueError(f"the loop has gone on from {self._title}")
        stored: dict[str, tuple[Tensor, mmap.mmap]] = {}
        try:
            for path in choose_shards(self._title, self._files, self._read):
                tensors, memory = _map_shard(self.path, path)
                for tensor in tensors:
                    if (
                        stored.setdefault(tensor.name, (tensor, memory))[1]
                        is not memory
                    ):
                        raise KettleError(
                            INVALID,
                            f"two files of {self._title} have a tensor {tensor.name}; "
                            "choose the files with include or exclude",
                        )
        except OSError as error:
            raise KettleError(DISK, f"cannot read {self._title}: {error}") from error
        return stored

    def _read(self, path: str) -> bytes:
        return (self.path / path).read_bytes()


def _map_shard(folder: Path, path: str) -> tuple[list[Tensor], mmap.mmap]:
    with (folder / path).open("rb") as file:
        reader = read_header(path, file.seek(0, 2))
        length = next(reader)
        memory = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    try:
        while True:
            length = reader.send(memory[:length])
    except StopIteration as end:
        return end.value, memory


def _choose(tensor: Tensor, memory: mmap.mmap, select: Select | None, kind: str) -> Any:
    """Return a view of what `select` wants of a tensor, or None."""
    choice = select(tensor.name, tensor.shape) if select else ...
    if choice is None:
        return None
    tensor.cut(choice)  # It refuses a bad choice.
    value = tensor.within(memory, kind)
    if choice is ...:
        return value
    dim, start, stop = choice
    return value[(slice(None),) * (dim % len(tensor.shape)) + (slice(start, stop),)]


def _check_writable(name: str, into: Any) -> str:
    """Return the type of a value that can be written in place."""
    dtype = type_of(name, into)
    if is_distributed(into):
        raise TypeError(f"{name} is a DTensor; give its to_local(), and use select")
    if not is_torch(into) and not into.flags.writeable:
        raise ValueError(f"{name} is read-only")
    if place(into).may_repeat():
        raise ValueError(f"{name} has elements that share memory; give a clone of it")
    return dtype


def _same_bits(first: Any, second: Any) -> bool:
    def address(value: Any) -> tuple[Any, ctypes.c_void_p]:
        if is_torch(value):
            dense = value.detach().cpu().resolve_conj().resolve_neg().contiguous()
        else:
            dense = value.astype(value.dtype.newbyteorder("<"), order="C", copy=False)
        return dense, ctypes.c_void_p(place(dense).address)

    a, b = address(first), address(second)
    return not ctypes.CDLL(None).memcmp(a[1], b[1], ctypes.c_size_t(first.nbytes))
