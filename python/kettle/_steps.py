"""Publishing tensors from memory, while the trainer goes on."""

import atexit
import ctypes
import os
import sys
import threading
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import Any

from kettle import _memory
from kettle._arrays import is_distributed
from kettle._command import TIMED_OUT, KettleError, flags, running
from kettle._layout import File, lay_out
from kettle._snapshot import Snapshot, Spares

MAX_UNDER_WAY = 2
"""How many steps of a series may be unfinished, each with a copy of the tensors."""

Series = tuple[str, tuple[int, int] | None]
"""A name without its tag, and a part. Its steps are published one by one, in order."""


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
    that error, and publishes nothing.
    """
    options = flags((), (), timeout)
    if part is not None:
        if not 1 <= part[0] <= part[1]:
            raise ValueError(f"part is {part}; give (rank + 1, world_size)")
        options.append(f"--part={part[0]}/{part[1]}")
    if keep is not None:
        options.append(f"--keep={keep}")
    shards, others = _choose_files(state, files or {}, part, divide)

    series = name.partition("@")[0].lower(), part and (part[0], part[1])
    ledger = _ledger
    ledger.await_room(series)
    snapshot = ledger.spares.take([shard.size for shard in shards])
    snapshot.fill(shards, state)
    step = Step(name, ledger)
    ledger.begin(series, step, _Upload(name, options, shards, snapshot, others))
    return step


def _choose_files(
    state: Mapping[str, Any],
    files: Mapping[str, bytes],
    part: tuple[int, int] | None,
    divide: bool,
) -> tuple[list[File], list[File]]:
    """Return the shards that this rank publishes, and its other files."""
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
    # Every part has the index, so that ranks which differ about the model are refused.
    others = [file for file in model if not file.tensors]
    for path, content in files.items():
        if any(path == file.path for file in model):
            raise ValueError(f"files has {path}, which is made from the tensors")
        if isinstance(content, str):
            raise TypeError(f"the content of {path} is a str; give bytes")
        others.append(File(path, memoryview(content).tobytes()))
    return shards if has_own_tensors else shards[number - 1 :: count], others


class Step:
    """A publish that is under way, or has ended."""

    name: str
    """The name and the tag."""

    def __init__(self, name: str, ledger: "_Ledger") -> None:
        self.name = name
        self._ledger = ledger
        self._ended = threading.Event()
        self._outcome: str | KettleError = ""

    def done(self) -> bool:
        """Say whether `wait` would return or raise at once."""
        return self._ended.is_set()

    def wait(self, timeout: float | None = None) -> str:
        """Return the identifier once two machines keep the step, or raise KettleError.

        After `timeout` seconds it raises KettleError(5), and the publish goes on.
        """
        if self._ledger is not _ledger and not self.done():
            raise ValueError(f"{self.name} is being published by the parent process")
        if not self._ended.wait(timeout):
            raise KettleError(TIMED_OUT, f"{self.name} is still being published")
        if isinstance(self._outcome, KettleError):
            self._ledger.forget(self)
            raise self._outcome
        return self._outcome


class _Upload:
    """One run of the command, which passes the files' descriptors to the daemon."""

    def __init__(
        self,
        name: str,
        options: list[str],
        shards: Sequence[File],
        snapshot: Snapshot,
        others: Sequence[File],
    ) -> None:
        self.snapshot = snapshot
        self._arguments = [*options, "--", name]
        self._paths = [file.path for file in (*shards, *others)]
        self._others = others

    def run(self) -> str:
        with ExitStack() as stack:
            fds = list(self.snapshot.descriptors)
            for file in self._others:
                fds.append(_memory.create())
                memory = stack.enter_context(open(fds[-1], "wb"))
                memory.write(file.head)
                memory.flush()
            files = [f"{fd}={path}" for fd, path in zip(fds, self._paths, strict=True)]
            arguments = ["publish-memory", *self._arguments, *files]
            command = stack.enter_context(running(*arguments, holds=True, pass_fds=fds))
            line = command.stdout.read()
            command.check(answered=line.endswith("\n"))
        return line.removesuffix("\n")


class _Ledger:
    """The steps of this process that are unfinished, or whose errors nobody has had."""

    def __init__(self) -> None:
        self.spares = Spares()
        self._changed = threading.Condition()
        self._under_way: dict[Series, list[Step]] = {}
        self._unheard: list[Step] = []

    def await_room(self, series: Series) -> None:
        with self._changed:
            self._changed.wait_for(
                lambda: len(self._under_way.get(series, ())) < MAX_UNDER_WAY
            )
            failed = self._unheard[:1]
        for step in failed:
            step.wait()

    def begin(self, series: Series, step: Step, upload: _Upload) -> None:
        # It is no daemon thread, so the program does not exit before the step ends.
        thread = threading.Thread(
            target=self._publish, args=(series, step, upload), daemon=False
        )
        with self._changed:
            self._under_way.setdefault(series, []).append(step)
            try:
                thread.start()
            except RuntimeError:
                self._under_way[series].remove(step)
                raise

    def forget(self, step: Step) -> None:
        with self._changed, suppress(ValueError):
            self._unheard.remove(step)

    def _publish(self, series: Series, step: Step, upload: _Upload) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._under_way[series][0] is step)
        try:
            step._outcome = upload.run()
        except Exception as error:  # noqa: BLE001 (Each must reach the trainer.)
            known = (
                error if isinstance(error, KettleError) else KettleError(1, str(error))
            )
            failure = KettleError(
                known.code, f"publishing {step.name}: {known.message}"
            )
            failure.__cause__ = None if known is error else error.with_traceback(None)
            step._outcome = failure
            if known is not error:  # The command has printed its own.
                _complain(failure)
        else:  # After a failure, the daemon might still be reading it.
            self.spares.give(upload.snapshot)
        with self._changed:
            if isinstance(step._outcome, KettleError):
                self._unheard.append(step)
            self._under_way[series].remove(step)
            if not self._under_way[series]:
                del self._under_way[series]
            step._ended.set()
            self._changed.notify_all()

    def settle(self) -> None:
        """Make the program's exit status say so, if any step's failure is unheard.

        Python has waited for the threads by now, unless that wait was interrupted.
        """
        with self._changed:
            errors = [s._outcome for s in self._unheard]
            for step in (step for steps in self._under_way.values() for step in steps):
                errors.append(KettleError(1, f"{step.name} may not be published"))
        failures = [error for error in errors if isinstance(error, KettleError)]
        for failure in failures:
            _complain(failure)
        if failures:
            # Python ignores what its exit handlers raise, and os._exit would skip the
            # program's other handlers. The C library's run after all of those.
            libc = ctypes.CDLL(None)
            libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(failures[0].code), None)


def _complain(error: KettleError) -> None:
    with suppress(Exception):  # The log may be closed.
        print(f"kettle: {error}", file=sys.stderr, flush=True)


_ledger = _Ledger()


def _forget_parent() -> None:
    """A child shares the snapshots' memory with its parent, so it must not use them."""
    global _ledger
    _ledger = _Ledger()


os.register_at_fork(after_in_child=_forget_parent)
atexit.register(lambda: _ledger.settle())
