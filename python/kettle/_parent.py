"""Giving a worker's failed step to its parent's exit status.

A pool ignores its workers' statuses, and may kill them. Yet a worker cannot wait for
one of several parts, since it may have to begin the others. So it notes such a step in
a log in its parent's memory, which the parent reads when it exits.
"""

import json
import multiprocessing
import os
from contextlib import suppress

from kettle import _memory
from kettle._command import KettleError

_NAME = "kettle-steps-of-workers"
_owner = os.getpid()
"""A forked child has the same log, and leaves it to this process."""
with suppress(OSError, AttributeError):  # Without memfds, the workers wait.
    _memory.create(_NAME)


def _find_log(pid: int) -> str | None:
    with suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):  # It has been closed.
                if _NAME in os.readlink(path := f"/proc/{pid}/fd/{number}"):
                    return path
    return None


class Debt:
    """A step that fails the parent, unless it succeeds or its error is raised."""

    def __init__(self, log: str) -> None:
        self._log, self._key = log, os.urandom(8).hex()

    def note(self, error: KettleError | None) -> bool:
        """Replace what the parent would report, and say whether that has worked."""
        entry = [self._key, error and [error.code, error.message]]
        with suppress(OSError):
            log = os.open(self._log, os.O_WRONLY | os.O_APPEND)
            try:
                return bool(os.write(log, f"{json.dumps(entry)}\n".encode()))
            finally:
                os.close(log)
        return False


def owe(error: KettleError) -> Debt | None:
    """Have the parent report an error. One that has not imported Kettle cannot."""
    parent = multiprocessing.parent_process()
    log = _find_log(parent.pid) if parent and parent.pid else None
    debt = Debt(log) if log else None
    return debt if debt and debt.note(error) else None


def owed() -> list[KettleError]:
    """Return the errors that this process must report for its workers."""
    if os.getpid() != _owner or not (path := _find_log(_owner)):
        return []
    with open(path, "rb") as log:
        entries = dict(json.loads(line) for line in log if line.endswith(b"\n"))
    return [KettleError(*error) for error in entries.values() if error]
