"""Copies of a trainer's tensors, as files in memory that is used again."""

import mmap
import os
import weakref
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

from kettle import _memory
from kettle._arrays import framework, is_distributed
from kettle._copier import copy_all
from kettle._layout import File

MAX_SPARE = 4
"""How many unused snapshots are kept: enough for two models, with two steps each."""


class Snapshot:
    """Some memfds, whose memory is freed once the snapshot is dropped.

    Only `fill` writes to them, and never while they are being published. The daemon
    relies on that, and reads them only once.
    """

    def __init__(self, sizes: Sequence[int]) -> None:
        self.sizes = sizes
        self.descriptors: list[int] = []
        self._maps: list[mmap.mmap] = []
        weakref.finalize(self, _close, self.descriptors).atexit = False  # type: ignore[misc]
        for size in sizes:
            self.descriptors.append(fd := _memory.create())
            os.ftruncate(fd, size)
            self._maps.append(mmap.mmap(fd, size))

    def fill(self, shards: Sequence[File], state: Mapping[str, Any]) -> None:
        """Copy the tensors of some shards, which have this snapshot's sizes."""
        homes = {}
        for shard, memory in zip(shards, self._maps, strict=True):
            memory[: len(shard.head)] = shard.head
            homes.update({tensor.name: (tensor, memory) for tensor in shard.tensors})

        def pairs() -> Iterator[tuple[Any, Any]]:
            for name in sorted(state):
                value = state[name]
                if is_distributed(value):  # Every rank must take part, in one order.
                    value = value.full_tensor()
                if name in homes:
                    tensor, memory = homes[name]
                    yield tensor.within(memory, framework(value)), value

        copy_all(pairs())


class Spares:
    """Snapshots that are free. New memory takes several times as long to fill.

    It takes no lock, since a signal handler may publish.
    """

    def __init__(self) -> None:
        self._free: list[Snapshot] = []

    def take(self, sizes: Sequence[int]) -> Snapshot:
        for snapshot in self._free[::-1]:
            if snapshot.sizes == sizes:
                with suppress(ValueError):  # Another caller may have been faster.
                    self._free.remove(snapshot)
                    return snapshot
        return Snapshot(sizes)

    def give(self, snapshot: Snapshot) -> None:
        self._free.append(snapshot)
        del self._free[:-MAX_SPARE]


def _close(descriptors: list[int]) -> None:
    for fd in descriptors:
        os.close(fd)
