"""Matching a release's tensors with those of a state dict, for `load_into` and `apply`."""

from collections.abc import Callable, Iterator, Mapping
from importlib import import_module
from typing import Any

from kettle._arrays import (
    Place,
    entangled,
    has_memory,
    is_distributed,
    is_torch,
    place,
    same_bits,
    type_of,
)
from kettle._command import KettleError
from kettle._safetensors import NOT_FOUND, Choice, Tensor

ORDINARY_FLOATS = frozenset(["F16", "BF16", "F32", "F64"])
"""Weights of any other type mean something only beside their scales."""

Select = Callable[[str, tuple[int, ...]], Choice]


class Filling:
    """Decides where each tensor goes, and whether the state dict has then been filled.

    For each tensor, the caller asks `choose`, gives the chosen slice to `accept`, and
    copies it to its `destinations`. If `exact`, nothing may be cast or skipped.
    """

    def __init__(
        self, title: str, state: Mapping[str, Any], select: Select | None, exact: bool
    ) -> None:
        if not state:
            raise ValueError("the state dict has no tensors")
        self._title, self._select, self._exact = title, select, exact
        self._types = {name: _writable_type(name, state[name]) for name in state}
        self._state = {n: v.detach() if is_torch(v) else v for n, v in state.items()}
        self._ties: dict[str, list[str]] = {}
        """The names of each name's tensor, as one list that they share."""
        by_place: dict[tuple[Place, object], list[str]] = {}
        for name, value in self._state.items():
            # Tensors with no elements have no address to tell them apart.
            kind = self._types[name] if value.nbytes else (name,)
            self._ties[name] = by_place.setdefault((place(value), kind), [])
            self._ties[name].append(name)
        self._entangled = set(entangled(where for where, _ in by_place))
        self._prefix = ""
        self._stored: dict[str, None] = {}
        """The names that the release has, in order."""
        self._skipped: set[str] = set()
        self._filled: dict[str, Tensor] = {}
        """What goes into each tensor, by the first of its names."""
        self._witnesses: list[tuple[str, Any]] = []
        """A private copy of each tensor whose memory another may write to."""

    def choose(self, stored: str, shape: tuple[int, ...]) -> Choice:
        self._stored[stored] = None
        if (name := self._prefix + stored) not in self._state:
            return None
        choice = self._select(name, shape) if self._select else ...
        if choice is None:
            self._skipped.add(name)
        return choice

    def find_prefix(self) -> bool:
        """After a pass in which no name has matched, say whether to make another.

        The checkpoint of a base model, such as GPT-2's, lacks the prefix that its names
        have in a model with a head. Only a prefix that fills every tensor is taken.
        """
        if self._prefix or not self._stored.keys().isdisjoint(self._state):
            return False

        def prefixes(names: list[str]) -> set[str]:
            parts = (name.partition(".") for name in names)
            return {head + dot for head, dot, rest in parts if rest in self._stored}

        found = set.intersection(*map(prefixes, self._ties.values()))
        if len(found) == 1:
            [self._prefix] = found
        return bool(self._prefix)

    def accept(self, part: Tensor) -> Tensor:
        """Refuse a tensor that does not fit. Return it, or an earlier one tied to it."""
        name = self._prefix + part.name
        dtype, shape = self._types[name], tuple(self._state[name].shape)
        may_cast = {dtype, part.dtype} <= ORDINARY_FLOATS or not part.extent.size
        if dtype != part.dtype and (self._exact or not may_cast):
            raise self._mismatch(name, "type", part.dtype, dtype)
        if shape != part.shape:
            raise self._mismatch(name, "shape", part.shape, shape)
        return self._filled.setdefault(self._ties[name][0], part)

    def destinations(self, part: Tensor) -> Iterator[Any]:
        """Yield the arrays to copy an accepted tensor into, which is about to happen."""
        name = self._prefix + part.name
        into, ties = self._state[name], self._ties[name]
        is_first = self._filled[ties[0]] is part
        if not is_first or self._entangled and place(into) in self._entangled:
            witness = into.new_empty(into.shape) if is_torch(into) else into.copy()
            self._witnesses.append((name, witness))
            yield witness
        if is_first:  # Two copies into one place could give a mixture.
            for tied in ties:
                _tell_autograd(self._state[tied])
            yield into

    def check_complete(self) -> None:
        """Raise an error unless every tensor has been accepted, or rightly skipped."""
        unfilled = [n for n, ties in self._ties.items() if ties[0] not in self._filled]
        absent = [name for name in unfilled if name not in self._skipped]
        if absent:
            raise KettleError(NOT_FOUND, self._describe_lack(absent))
        if unfilled and (self._exact or not self._filled):
            raise ValueError(f"select skips {unfilled[0]}, which would not be filled")

    def check_shared(self) -> None:
        """After the copies, raise an error if one has spoiled another."""
        for name, witness in self._witnesses:
            if same_bits(self._state[name], witness):
                continue
            first = self._prefix + self._filled[self._ties[name][0]].name
            if first != name:
                raise self.untied(first, name)
            raise ValueError(
                f"{name} shares memory with another tensor of the state dict, and the "
                f"two differ there in {self._title}"
            )

    def untied(self, first: str, second: str) -> ValueError:
        return ValueError(
            f"{first} and {second} are tied in the state dict, but differ in "
            f"{self._title}; untie them"
        )

    def _describe_lack(self, absent: list[str]) -> str:
        count = "all" if len(absent) == len(self._state) else len(absent)
        lack = f"{self._title} lacks {count} of the state dict's tensors, such as "
        for stored in self._stored:
            if self._prefix + stored not in self._state:
                return (
                    f"{lack}{absent[0]}, and has other names, such as {stored}; if the "
                    "model's library renames tensors as it loads them, use that "
                    "library's loader, such as from_pretrained"
                )
        return f"{lack}{absent[0]}; check that it is a whole checkpoint of this model"

    def _mismatch(self, name: str, what: str, its: object, own: object) -> ValueError:
        return ValueError(
            f"{name} has the {what} {its} in {self._title}, and {own} in the state dict"
        )


def _writable_type(name: str, into: Any) -> str:
    """Return the type of a value that can be written in place."""
    if is_distributed(into):
        raise TypeError(f"{name} is a DTensor; give its to_local(), and use select")
    is_ml_dtypes = str(getattr(into, "dtype", "")) == "bfloat16"
    dtype = "BF16" if is_ml_dtypes else type_of(name, into)
    if not has_memory(into):
        raise TypeError(
            f"{name} has no memory of its own, as with a subclass that wraps other "
            "tensors; load the model before it is wrapped"
        )
    if not is_torch(into) and not into.flags.writeable:
        raise ValueError(f"{name} is read-only")
    if place(into).may_repeat():
        raise ValueError(
            f"{name} has elements that share memory; give the model a contiguous one"
        )
    return dtype


def _tell_autograd(value: Any) -> None:
    """Have a backward pass refuse the tensor, if its forward pass had the old values."""
    if is_torch(value) and not value.is_inference():
        import_module("torch.autograd.graph").increment_version(value)
