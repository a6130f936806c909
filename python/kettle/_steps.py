"""Publishing tensors from memory, while the trainer goes on.

A signal handler may publish in the middle of any call. So callers take no lock, and
make each change to shared state by one operation of a list or a dict.
"""

import itertools
import os
import threading
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any

from kettle import _memory
from kettle._arrays import is_distributed
from kettle._command import (
    TIMED_OUT,
    KettleError,
    flags,
    letting_others_start,
    log,
    output,
)
from kettle._exits import Guard, is_exiting, status_is_unheeded
from kettle._layout import File, digest, lay_out
from kettle._notices import Notices
from kettle._parent import Debt, owe, owed
from kettle._snapshot import Snapshot, Spares

MAX_UNDER_WAY = 2
"""How many steps of a series may be unfinished, each with a copy of the tensors."""

Part = tuple[int, int] | None


def publish_options(part: Part, keep: int | None, timeout: float | None) -> list[str]:
    options = flags((), (), timeout)
    if part is not None:
        options.append(f"--part={part[0]}/{part[1]}")
    if keep is not None:
        options.append(f"--keep={keep}")
    return options


def publish_files(path: str, name: str, part: Part, options: Sequence[str]) -> str:
    """Publish a file or a folder, and return its identifier."""
    _guard.arm()
    notices = _ledger.series(name, part).notices
    variables = notices.begin(name) if notices else {}
    try:
        arguments = "publish", *options, "--", path, name
        return output(*arguments, tied=True, variables=variables)
    except BaseException as error:
        if notices:
            notices.post(name, f"{type(error).__name__}: {error}")
        raise


def publish_tensors(
    state: Mapping[str, Any],
    name: str,
    *,
    files: Mapping[str, bytes] | None = None,
    part: tuple[int, int] | None = None,
    divide: bool = False,
    keep: int | None = None,
    timeout: float | None = None,
) -> "Step":
    """Copy a state dict, and publish it as NAMESPACE/NAME@TAG in the background.

    The values are torch tensors on any device, or numpy arrays. They may change once
    the call has returned. The release has them as safetensors shards, beside `files`.

    With `part=(rank + 1, world_size)`, every rank must call this with its own tensors.
    With `divide` too, every rank gives the whole model, which may have DTensors, and
    copies only its share of the shards. `keep` unpublishes all but the latest tags.

    If an earlier step has failed and its error has not been raised, this call raises
    that error, and publishes nothing. With several ranks, the second call after the
    failed one raises it, and its own step goes on, since the others wait for that.

    In an exit handler, or a worker of a process pool, the call waits for the step.
    A worker does not wait for one of several parts, whose failure its parent reports.
    """
    _guard.arm()
    if part is not None and not 1 <= part[0] <= part[1]:
        raise ValueError(f"part is {part}; give (rank + 1, world_size)")
    ledger = _ledger
    series = ledger.series(name, part)
    step = Step(name, ledger, series)
    try:
        series.enter(step)
        shards, others, layout = _choose_files(state, files or {}, part, divide)
        series.await_room(step)
        if not series.notices:
            ledger.raise_unheard()
        snapshot = ledger.spares.take([shard.size for shard in shards])
        snapshot.fill(shards, state)
        # A signal handler's step is the later one, so this must not retire it.
        options = publish_options(part, None if step._overtaken else keep, timeout)
        step._upload = _Upload(name, options, layout, shards, snapshot, others)
        if series.notices and status_is_unheeded():
            step._debt = owe(_unfinished(step))
        series.unfinished.append(step)
        series.start()
    except BaseException as error:
        series.abandon(step, error)
        raise
    finally:
        series.leave(step)
    if is_exiting() or (status_is_unheeded() and not step._debt):
        step.wait()
    if series.notices:
        ledger.raise_unheard(before=step)
    return step


def _choose_files(
    state: Mapping[str, Any],
    files: Mapping[str, bytes],
    part: Part,
    divide: bool,
) -> tuple[list[File], list[File], str]:
    """Return this rank's shards, its other files, and what all ranks must agree on."""
    number, count = part or (1, 1)
    has_own_tensors = count > 1 and not divide
    if not state and not has_own_tensors:
        raise ValueError("the state dict has no tensors")
    if not divide and any(is_distributed(value) for value in state.values()):
        raise ValueError(
            "the state dict has DTensors; call this on every rank, with "
            "part=(rank + 1, world_size) and divide=True"
        )
    model = lay_out(state, number if has_own_tensors else None)
    shards = [file for file in model if file.tensors]
    others = [file for file in model if not file.tensors]
    for path, content in files.items():
        if any(path == file.path for file in model):
            raise ValueError(f"files has {path}, which is made from the tensors")
        if isinstance(content, str):
            raise TypeError(f"the content of {path} is a str; give bytes")
        others.append(File(path, memoryview(content).tobytes()))
    if has_own_tensors:
        return shards, others, "own"
    return shards[number - 1 :: count], others, digest(shards)


class Step:
    """A publish that is under way, or has ended."""

    name: str
    """The name and the tag."""

    def __init__(self, name: str, ledger: "_Ledger", series: "_Series") -> None:
        self.name = name
        self._ledger, self._series = ledger, series
        self._number = next(series.numbers)
        self._caller = threading.get_ident()
        self._overtaken = False
        """Whether a signal handler has published in the middle of the call."""
        self._upload: _Upload | None = None
        self._debt: Debt | None = None
        self._outcome: str | KettleError | None = None
        self._waiters: list[SimpleQueue[None]] = []

    def done(self) -> bool:
        """Say whether `wait` would return or raise at once."""
        return self._outcome is not None

    def wait(self, timeout: float | None = None) -> str:
        """Return the identifier once two machines keep the step, or raise KettleError.

        After `timeout` seconds it raises KettleError(5), and the publish goes on.
        """
        if self._ledger is not _ledger and not self.done():
            raise ValueError(f"{self.name} is being published by the parent process")
        self._await(timeout)
        if self._outcome is None:
            raise KettleError(TIMED_OUT, f"{self.name} is still being published")
        if isinstance(self._outcome, KettleError):
            with suppress(ValueError):
                self._ledger.unheard.remove(self)
            if self._debt:
                self._debt.note(None)
            raise self._outcome
        return self._outcome

    def _await(self, timeout: float | None = None) -> None:
        waiter: SimpleQueue[None] = SimpleQueue()
        self._waiters.append(waiter)
        try:
            if not self.done():
                with letting_others_start(), suppress(Empty):
                    waiter.get(timeout=timeout and max(timeout, 0))
        finally:
            self._waiters.remove(waiter)

    def _end(self, outcome: str | KettleError) -> None:
        if self._debt:
            self._debt.note(outcome if isinstance(outcome, KettleError) else None)
        self._outcome = outcome
        for waiter in self._waiters[:]:
            waiter.put(None)


class _Upload:
    """One run of the command, which passes the files' descriptors to the daemon."""

    def __init__(
        self,
        name: str,
        options: list[str],
        layout: str,
        shards: Sequence[File],
        snapshot: Snapshot,
        others: Sequence[File],
    ) -> None:
        self.snapshot = snapshot
        self._arguments = [*options, "--", name]
        self._layout = layout
        self._paths = [file.path for file in (*shards, *others)]
        self._others = others

    def run(self, attempt: Mapping[str, str]) -> str:
        with ExitStack() as stack:
            fds = list(self.snapshot.descriptors)
            for file in self._others:
                fds.append(_memory.create())
                memory = stack.enter_context(open(fds[-1], "wb"))
                memory.write(file.head)
                memory.flush()
            files = [f"{fd}={path}" for fd, path in zip(fds, self._paths, strict=True)]
            variables = {**attempt, "KETTLE_STEP_LAYOUT": self._layout}
            arguments = "publish-memory", *self._arguments, *files
            return output(*arguments, tied=True, pass_fds=fds, variables=variables)


class _Series:
    """The steps of one name and part, which are published one by one, in order."""

    def __init__(self, ledger: "_Ledger", part: Part) -> None:
        self.numbers = itertools.count()
        self.unfinished: list[Step] = []
        self.notices: Notices | None = None
        """It is set if there are other ranks."""
        if part and part[1] > 1:
            self.notices = Notices(*publish_options(part, None, None))
        self._ledger = ledger
        self._copying: list[Step] = []
        self._turn = threading.Lock()

    def enter(self, step: Step) -> None:
        """Note a call. One that it interrupts cannot go on, so no rank may wait for it."""
        for outer in self._copying[:]:
            if outer._caller != step._caller:
                continue
            if is_exiting():  # The interrupted call publishes on this very thread.
                raise RuntimeError(f"an exit handler is publishing {outer.name}")
            if not (outer._overtaken or outer._upload or outer.done()):
                outer._overtaken = True
                if self.notices:
                    self.notices.post(outer.name, _OVERTAKEN)
        self._copying.append(step)
        for earlier in self.unfinished[:]:
            if self.notices and earlier.name != step.name:
                waits = partial(self._waits_behind, step, earlier)
                self.notices.queue(earlier.name, step.name, waits)

    def _waits_behind(self, step: Step, earlier: Step, seconds: float) -> bool:
        earlier._await(seconds)
        return not earlier.done() and (step in self._copying or step in self.unfinished)

    def leave(self, step: Step) -> None:
        with suppress(ValueError):
            self._copying.remove(step)

    def await_room(self, step: Step) -> None:
        for earlier in self.unfinished[:]:
            if earlier._number <= step._number - MAX_UNDER_WAY:
                self.start()  # An interrupted call may have yet to.
                earlier._await()

    def abandon(self, step: Step, error: BaseException) -> None:
        """End a call that has raised an error."""
        if step in self.unfinished:
            self.start()
        elif self.notices and not (step._overtaken or step.done()):
            self.notices.post(step.name, f"{type(error).__name__}: {error}")

    def start(self) -> None:
        """Have the unfinished steps published."""
        with suppress(RuntimeError):  # Python may refuse threads by now.
            if not is_exiting():
                # It is no daemon thread, so the program does not exit before it.
                threading.Thread(target=self._publish_all, daemon=False).start()
                return
        self._publish_all()

    def _publish_all(self) -> None:
        with self._turn:
            while self.unfinished:
                step = self.unfinished[0]
                outcome = self._publish(step)
                if isinstance(outcome, KettleError):
                    self._ledger.unheard.append(step)
                step._upload = None
                step._end(outcome)
                del self.unfinished[0]
                if isinstance(outcome, KettleError) and self.notices:
                    self.notices.post(step.name, outcome.message)

    def _publish(self, step: Step) -> str | KettleError:
        assert step._upload
        try:
            if step._overtaken and self.notices:
                raise InterruptedError(_OVERTAKEN)
            attempt = self.notices.begin(step.name) if self.notices else {}
            identifier = step._upload.run(attempt)
        except KettleError as error:  # The command has printed it.
            return KettleError(error.code, f"publishing {step.name}: {error.message}")
        except Exception as error:  # noqa: BLE001 (Each must reach the trainer.)
            failure = KettleError(1, f"publishing {step.name}: {error}")
            failure.__cause__ = error.with_traceback(None)
            _complain(failure)
            return failure
        # After a failure, the daemon might still be reading it.
        self._ledger.spares.give(step._upload.snapshot)
        return identifier


_OVERTAKEN = "a signal handler has published a later step meanwhile"


class _Ledger:
    """The steps of this process that are unfinished, or whose errors nobody has had."""

    def __init__(self) -> None:
        self.spares = Spares()
        self.unheard: list[Step] = []
        self._series: dict[tuple[str, Part], _Series] = {}

    def series(self, name: str, part: Part) -> _Series:
        key = name.partition("@")[0].lower(), part and (part[0], part[1])
        return self._series.setdefault(key, _Series(self, part))

    def raise_unheard(self, before: Step | None = None) -> None:
        """Raise the oldest error, or the oldest of a step that a call has waited for.

        Which steps those are depends on no timing, so every rank raises at one call.
        """
        for step in self.unheard[:]:
            if before is None or (
                step._series is before._series
                and step._number <= before._number - MAX_UNDER_WAY
            ):
                step.wait()

    def settle(self) -> int:
        """Print the failures that are unheard, and return the exit status that is due.

        Python has waited for the threads by now, unless that wait was interrupted.
        """
        lost = [
            _unfinished(step)
            for series in [*self._series.values()]
            for step in series.unfinished[:]
            if not step.done()
        ]
        errors = [*(step._outcome for step in self.unheard[:]), *lost, *owed()]
        failures = [error for error in errors if isinstance(error, KettleError)]
        for failure in failures:
            _complain(failure)
        return failures[0].code if failures else 0


def _unfinished(step: Step) -> KettleError:
    return KettleError(1, f"{step.name} may not be published")


def _complain(error: KettleError) -> None:
    log(f"kettle: {error}\n")


_ledger = _Ledger()
_guard = Guard(__name__, lambda: _ledger.settle())


def _forget_parent() -> None:
    """A child shares the snapshots' memory with its parent, so it must not use them."""
    global _ledger
    _ledger = _Ledger()


os.register_at_fork(after_in_child=_forget_parent)
