"""Telling the other ranks that this rank's part of a step has failed, or is queued.

They would otherwise wait for that part for ever.
"""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from kettle._command import running
from kettle._exits import is_exiting

EXIT_PATIENCE = 10
"""For how many seconds a program that has ended goes on telling the other ranks."""
MAX_NOTICES = 16
"""How many failures of one series are being told at a time, each by a command."""
QUEUE_PATIENCE = 1
"""For how many seconds a step waits behind another before the site is told."""
MAX_REASON = 300
"""How many characters of an error the other ranks get."""


class Notice:
    """One failure, which is told until every rank has had it, or it is withdrawn."""

    def __init__(
        self, name: str, part: str, attempt: dict[str, str], reason: str
    ) -> None:
        self.withdrawn = False
        reason = ascii(reason[:MAX_REASON])[1:-1]
        self._arguments = "publish-memory", part, f"--failed={reason}", "--", name
        self._variables = attempt

    def post(self) -> None:
        with suppress(RuntimeError):  # Python may refuse threads by now.
            if not is_exiting():
                threading.Thread(target=self._tell, daemon=False).start()
                return
        self._tell()

    def _tell(self) -> None:
        deadline = math.inf
        with (
            suppress(OSError),  # The step's own error says that no command can be run.
            running(
                *self._arguments, tied=True, quiet=True, variables=self._variables
            ) as command,
        ):
            while not (self.withdrawn or command.has_ended()):
                if time.monotonic() > deadline:
                    return
                if not threading.main_thread().is_alive():
                    deadline = min(deadline, time.monotonic() + EXIT_PATIENCE)
                time.sleep(0.02)


class Notices:
    """Those of one series. It takes no lock, since a signal handler may publish."""

    def __init__(self, part: str) -> None:
        self._part = part
        self._standing: dict[str, Notice] = {}
        self._failures: dict[str, int] = {}

    def begin(self, name: str) -> dict[str, str]:
        """Withdraw the notice of a step that is tried again.

        Return the variable that gives the command the number of the attempt.
        """
        self._withdraw(name)
        return {"KETTLE_STEP_ATTEMPT": str(self._failures.get(name, 0) + 1)}

    def post(self, name: str, reason: str) -> None:
        attempt = self.begin(name)
        self._failures[name] = self._failures.get(name, 0) + 1
        notice = self._standing[name] = Notice(name, self._part, attempt, reason)
        for old in [*self._standing][:-MAX_NOTICES]:
            self._withdraw(old)
        notice.post()

    def queue(self, first: str, later: str, waits: Callable[[float], bool]) -> None:
        """Have the first step fail, if other ranks have skipped it for the later one.

        `waits` says whether the later one is still behind it after so many seconds.
        """
        command = "publish-memory", self._part, f"--next={later.partition('@')[2]}"

        def tell() -> None:
            if waits(QUEUE_PATIENCE):
                with (
                    suppress(OSError),
                    running(*command, "--", first, tied=True, quiet=True),
                ):
                    while waits(QUEUE_PATIENCE):
                        pass

        with suppress(RuntimeError):  # Python may refuse threads by now.
            threading.Thread(target=tell, daemon=True).start()

    def _withdraw(self, name: str) -> None:
        if notice := self._standing.pop(name, None):
            notice.withdrawn = True
