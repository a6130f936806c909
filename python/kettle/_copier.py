"""Copying into arrays on several threads, none of which outlasts the call."""

import _thread
import ctypes
import os
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

from kettle._arrays import address, is_torch

BLOCK = 8 << 20
"""About how many bytes a thread copies at a time."""
MIN_SHARED = 256 << 10
"""A shorter copy takes less time than handing it to a thread."""
MAX_THREADS = 8
"""More gain little, since the memory is then the limit."""
_FORK_CHECK = 0.1
"""How many seconds a wait lasts before it looks whether this process is a fork."""

_Result = TypeVar("_Result")


class Copier:
    """Runs jobs on threads of its own. Get one from `copying`.

    Numpy has no threads, and torchrun leaves torch only one. Where torch has many, they
    spin between copies, and take the cores from the daemon.

    A signal handler may raise between any two lines of the calling thread, or use
    another copier. So copiers share nothing, and stopping relies on no count.
    """

    def __init__(self, threads: int) -> None:
        self._threads = min(len(os.sched_getaffinity(0)), threads)
        self._process = os.getpid()
        self._jobs: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self._outcomes: SimpleQueue[BaseException | None] = SimpleQueue()
        self._pending = 0
        self._busy: list[_thread.LockType] = []
        """Each thread holds its own lock while it runs a job."""
        self._started = 0
        self._stopped = False

    def copy(self, into: Any, source: Any) -> None:
        """Begin to copy one array into another of its shape and framework."""
        if not into.nbytes:
            return
        ends = address(into), address(source)
        if all(ends) and into.dtype == source.dtype:
            self.divide(into.nbytes, partial(_move, *ends, (into, source)))
        elif is_torch(into):
            into.detach().copy_(source.detach())
        else:
            into[...] = source

    def divide(self, size: int, job: Callable[[int, int], object]) -> None:
        """Begin `job(start, length)` for each block of so many bytes.

        The job must refer to all the memory that it uses, which keeps that alive.
        """
        for start in range(0, size, BLOCK):
            length = min(BLOCK, size - start)
            if length >= MIN_SHARED and self._has_thread():
                self._await(2 * self._started - 1)
                self._pending += 1
                self._jobs.put(partial(job, start, length))
            else:
                job(start, length)

    def wait(self) -> None:
        """Return once every job has ended, or raise the error of one."""
        self._await(0)

    def _await(self, pending: int) -> None:
        while self._pending > pending:
            if self._process != os.getpid():
                raise ValueError("the process forked during a copy")
            try:
                error = self._outcomes.get(timeout=_FORK_CHECK)
            except Empty:
                continue
            self._pending -= 1
            if error:
                raise error

    def _has_thread(self) -> bool:
        """Start a thread if all are busy. Python refuses one while it shuts down."""
        is_wanted = len(self._busy) < min(self._pending + 1, self._threads)
        if is_wanted and not sys.is_finalizing():
            self._busy.append(busy := _thread.allocate_lock())
            with suppress(RuntimeError):
                # A threading.Thread takes locks, which an interrupted caller may hold.
                _thread.start_new_thread(self._work, (busy,))
                self._started += 1
        return self._started > 0

    def _work(self, busy: _thread.LockType) -> None:
        while job := self._jobs.get():
            outcome = None
            with busy:
                try:
                    if not self._stopped:
                        job()
                except BaseException as error:  # noqa: BLE001 (The caller raises it.)
                    outcome = error
                del job  # A stream uses the memory again once nothing refers to it.
            self._outcomes.put(outcome)

    def _stop(self) -> None:
        """Drop the jobs that have not begun, and wait for the rest. It may be repeated."""
        self._stopped = True
        for _ in self._busy:
            self._jobs.put(None)
        for busy in self._busy:
            while busy.locked() and self._process == os.getpid():
                time.sleep(0.001)


def copying(work: Callable[[Copier], _Result], threads: int = MAX_THREADS) -> _Result:
    """Call `work`, and wait for its copies. However this ends, none is left running.

    It is no context manager, since an interrupt can skip the whole of an `__exit__`.
    """
    copier = Copier(threads)
    try:
        result = work(copier)
        copier.wait()
        return result
    finally:
        interrupt = None
        while True:
            try:
                copier._stop()
                break
            except RecursionError:  # It would only come again.
                raise
            except BaseException as error:  # noqa: BLE001 (It is raised below.)
                interrupt = error
        if interrupt:
            raise interrupt


def copy_all(pairs: Iterable[tuple[Any, Any]]) -> None:
    """Copy the second of each pair into the first, and return once all are copied."""

    def work(copier: Copier) -> None:
        for into, source in pairs:
            copier.copy(into, source)

    copying(work)


def _move(into: int, source: int, owners: object, start: int, length: int) -> None:
    ctypes.memmove(into + start, source + start, length)
