"""Choosing the files that have a release's model. A repository may have other forms."""

import json
import posixpath
import re
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase

from kettle._command import KettleError
from kettle._safetensors import INVALID, NOT_FOUND

SINGLE = "model.safetensors"
INDEX = "model.safetensors.index.json"
CONFIG = "config.json"
_PICKLES = "pytorch_model.bin", "pytorch_model.bin.index.json"
_NUMBERED = re.compile(r"(.*)-([0-9]{5})-of-([0-9]{5})\.safetensors")
_WRITER = re.compile(r"(?<![^/])shard-[0-9]{5}-")
"""Each rank of torch's distributed writer has a prefix, and only some of the numbers."""


class Filter:
    """The patterns of `--include` and `--exclude`."""

    def __init__(
        self, include: str | Iterable[str] = (), exclude: str | Iterable[str] = ()
    ) -> None:
        self.include = [include] if isinstance(include, str) else list(include)
        self.exclude = [exclude] if isinstance(exclude, str) else list(exclude)

    @staticmethod
    def matches(pattern: str, path: str) -> bool:
        return fnmatchcase(path, pattern + "*" * pattern.endswith("/"))

    def leaves_out(self, path: str) -> bool:
        def matches(patterns: list[str]) -> bool:
            return any(self.matches(pattern, path) for pattern in patterns)

        return matches(self.exclude) or not matches(self.include or ["*"])


@dataclass
class Listing:
    """The files of one version, less those that the caller has left out."""

    title: str
    files: Collection[str]
    read: Callable[[str], bytes]
    filter: Filter

    def model(self) -> list[str]:
        """Return the files that transformers would read, or else all safetensors files.

        It adds those of each pattern of the filter that would otherwise give none. It
        raises an error if some are missing, or if two forms of the model compete.
        """
        shards = [path for path in self.files if path.endswith(".safetensors")]
        if not shards:
            message = f"{self.title} has no safetensors file; use kettle.pull"
            raise KettleError(NOT_FOUND, message)
        model = self._choose(has_rivals=len(shards) > 1)
        chosen = model.union(self.filter.include)
        for pattern in self.filter.include:
            matched = {path for path in shards if self.filter.matches(pattern, path)}
            if matched and matched.isdisjoint(chosen) and not model.isdisjoint(shards):
                folders = set(map(posixpath.dirname, matched))
                near = {p for p in self.files if posixpath.dirname(p) in folders}
                own = replace(self, files=near)._choose(has_rivals=len(matched) > 1)
                chosen.update(own & matched or matched)
        if chosen.isdisjoint(shards):
            message = (
                f"the model of {self.title} is in no safetensors file that was chosen"
            )
            raise KettleError(NOT_FOUND, message)
        return [path for path in shards if path in chosen]

    def _choose(self, has_rivals: bool) -> set[str]:
        folders: dict[str, list[str]] = {"": []}
        for path in self.files:
            if path.endswith((".safetensors", ".safetensors.index.json")):
                folders.setdefault(posixpath.dirname(path), []).append(path)
        chosen: set[str] = set()
        for folder, paths in folders.items():
            own = [path for path in paths if path.endswith(".safetensors")]
            named = self._named(folder, paths, has_rivals)
            if named and not folder:  # Subfolders have other models, or other forms.
                return set(named)
            self.check_series([] if named else own)
            chosen.update(named or own)
        return chosen

    def _named(self, folder: str, paths: list[str], has_rivals: bool) -> list[str]:
        """Return the files that a folder's index or its config.json leads to, if any."""
        single, index, config = (
            posixpath.join(folder, name) for name in (SINGLE, INDEX, CONFIG)
        )
        if config in self.files and has_rivals and (name := self._stated(config)):
            path = posixpath.join(folder, name)
            if path.endswith(".json") and path in self.files:
                return self.indexed(path)
            return self._present([path], config)
        if single in self.files and index in self.files:
            named = self._weight_map(index)
            if single in named:
                return self._present(named, index)
            if not any(path in self.files for path in named):
                return [single]
            raise KettleError(
                INVALID,
                f"{self.title} has both {single} and the shards of {index}, and either "
                "may be out of date; exclude the file or the index",
            )
        if index in self.files:
            return self.indexed(index)
        if single in self.files:
            return [single] if config in self.files else []
        for pickle in (posixpath.join(folder, name) for name in _PICKLES):
            if pickle in self.files and config in self.files:
                raise KettleError(
                    INVALID,
                    f"the model of {self.title} is {pickle}, which is not safetensors; "
                    "use kettle.pull, or choose other files with include",
                )
        indexes = [path for path in paths if path.endswith(".json")]
        return self.indexed(indexes[0]) if len(indexes) == 1 else []

    def indexed(self, index: str) -> list[str]:
        """Return the shards that an index names."""
        return self._present(self._weight_map(index), index)

    def check_series(self, shards: Iterable[str]) -> None:
        """Raise an error if the numbers of some shards show that others are missing."""
        if INDEX in self.filter.exclude:  # That asks for whatever shards there are.
            return
        series: dict[tuple[str, int], set[int]] = {}
        for path in shards:
            if found := _NUMBERED.fullmatch(_WRITER.sub("", path)):
                series.setdefault((found[1], int(found[3])), set()).add(int(found[2]))
        for (stem, count), numbers in series.items():
            if len(numbers) < count:
                first = min(*numbers, 1)  # Some writers count from 0.
                lacking = (n for n in range(first, first + count) if n not in numbers)
                paths = (f"{stem}-{n:05}-of-{count:05}.safetensors" for n in lacking)
                self._present(paths, "the numbering of its shards")

    def _present(self, paths: Iterable[str], source: str) -> list[str]:
        """Return those paths that the caller wants, all of which must be there."""
        present = []
        for path in paths:
            if path in self.files:
                present.append(path)
            elif not self.filter.leaves_out(path):
                raise KettleError(
                    NOT_FOUND,
                    f"{self.title} lacks {path}, according to {source}; if it is still "
                    "being uploaded, try again later",
                )
        return present

    def _weight_map(self, index: str) -> list[str]:
        folder = posixpath.dirname(index)
        try:
            names = set(json.loads(self.read(index))["weight_map"].values())
            if not names:
                raise ValueError("it names no shard")
            return sorted(
                {posixpath.normpath(posixpath.join(folder, n)) for n in names}
            )
        except (ValueError, KeyError, TypeError, AttributeError) as error:
            raise KettleError(INVALID, f"{index} is not valid: {error}") from error

    def _stated(self, config: str) -> str | None:
        """Return the file that a configuration gives in place of the usual ones."""
        content = self.read(config)
        try:
            name = json.loads(content).get("transformers_weights")
        except (ValueError, AttributeError):  # It is not for transformers.
            return None
        return name if isinstance(name, str) else None
