"""Making the program's exit status say that a publish has failed.

Python exits 0 after an exception in a thread or an exit handler, and a forked worker
ends by `os._exit`, which runs no exit handler.
"""

import atexit
import ctypes
import multiprocessing
import os
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from kettle._command import KettleError


def is_exiting() -> bool:
    """Say whether the caller is an exit handler. Nothing waits for its threads."""
    main = threading.main_thread()
    return threading.get_ident() == main.ident and not main.is_alive()


def status_is_unheeded() -> bool:
    """Say whether the parent may kill this process, or ignores its exit status."""
    process = multiprocessing.current_process()
    # No public attribute marks a worker of ProcessPoolExecutor, or of joblib's copy.
    work = getattr(getattr(process, "_target", None), "__name__", "")
    return process.daemon or work == "_process_worker"


class Guard:
    """Turns an exit status of 0 into that of a failure which nobody has handled."""

    def __init__(self, module: str, settle: Callable[[], int]) -> None:
        """`settle` returns the status that is due. `module` has the publishing code."""
        self._module, self._settle = module, settle
        self._armed = False
        self._uncaught: dict[int, int] = {}
        """The status for an exception that has ended a thread, by process."""
        atexit.register(lambda: _exit_with(self._status()))

    def arm(self) -> None:
        """Add the hooks, which a program that publishes nothing is spared."""
        if self._armed:
            return
        self._armed = True
        leave, in_thread, ignored = os._exit, threading.excepthook, sys.unraisablehook

        def _exit(status: int) -> NoReturn:
            due = self._status()
            leave(status or due)

        def excepthook(arguments: Any) -> None:
            self._note(arguments)
            in_thread(arguments)

        def unraisablehook(arguments: Any) -> None:
            self._note(arguments)
            ignored(arguments)

        os._exit, threading.excepthook = _exit, excepthook
        sys.unraisablehook = unraisablehook

    def _note(self, uncaught: Any) -> None:
        frames = (frame for frame, _ in traceback.walk_tb(uncaught.exc_traceback))
        if any(frame.f_globals.get("__name__") == self._module for frame in frames):
            error = uncaught.exc_value
            status = error.code if isinstance(error, KettleError) else 1
            self._uncaught.setdefault(os.getpid(), status)
            if is_exiting():  # This guard's own handler may have run already.
                _exit_with(status)

    def _status(self) -> int:
        return self._settle() or self._uncaught.get(os.getpid(), 0)


def _exit_with(status: int) -> None:
    # Python ignores what its exit handlers raise, and os._exit would skip the
    # program's other handlers. The C library's run after all of those.
    if status:
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(status), None)
