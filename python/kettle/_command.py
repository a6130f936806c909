"""Running the `kettle` command."""

import os
import selectors
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import IO

TIMED_OUT = 5
"""The command's exit code for a wait that took too long."""

_starting = threading.RLock()
"""Delays another thread's fork, such as a data loader's, while a command is started.

The child would inherit the command's ends of the pipes, whose readers would then wait
until the child had ended.
"""
os.register_at_fork(
    before=_starting.acquire,
    after_in_parent=_starting.release,
    after_in_child=_starting.release,
)


class KettleError(Exception):
    """The command failed. `code` is its exit code, which says what kind of failure."""

    def __init__(self, code: int, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} (exit {self.code})"


class Command:
    """A running command. It passes on what that reports, and keeps its last error."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout and process.stderr
        self.stdin: IO[str] = process.stdin
        self.stdout: IO[str] = process.stdout
        self._process = process
        self._parent = os.getpid()
        self._error = ""
        self._relay = threading.Thread(
            target=self._pass_on, args=(process.stderr,), daemon=True
        )
        self._relay.start()

    def _pass_on(self, stderr: IO[str]) -> None:
        with stderr:
            for line in stderr:
                with suppress(Exception):  # A broken log must not end the command.
                    print(line, end="", file=sys.stderr)
                if line.startswith("kettle: "):
                    self._error = line.removeprefix("kettle: ").strip()

    def lines(self, timeout: float | None) -> Iterator[bytes]:
        """Yield each line of the output, and wait at most `timeout` seconds for one.

        Nothing is read ahead, since the command may replace a line that is unread.
        """
        output = self.stdout.fileno()
        os.set_blocking(output, False)  # A line may be taken back after the select.
        with selectors.PollSelector() as selector:
            selector.register(output, selectors.EVENT_READ)
            line, asked = b"", time.monotonic()
            while True:
                left = None if timeout is None else asked + timeout - time.monotonic()
                if not selector.select(left):
                    raise KettleError(TIMED_OUT, f"no new version came in {timeout} s")
                try:
                    part = os.read(output, 1 << 16)
                except BlockingIOError:
                    continue
                if not part:
                    return
                line += part
                if line.endswith(b"\n"):
                    yield line
                    line, asked = b"", time.monotonic()

    def has_ended(self) -> bool:
        """A forked worker cannot tell, and says no."""
        return os.getpid() == self._parent and self._process.poll() is not None

    def check(self, *, answered: bool) -> None:
        """Wait for the command to end, and raise KettleError unless it has succeeded.

        That takes its answer as well as status 0, since a program that ignores SIGCHLD,
        or reaps every child, is told 0 for any status.
        """
        code = self._process.wait()
        self._relay.join()
        if code or not answered:
            raise KettleError(code or 1, self._error or "kettle was ended")


@contextmanager
def running(
    *arguments: str, holds: bool = False, pass_fds: Sequence[int] = ()
) -> Iterator[Command]:
    """Run the command for no longer than the block.

    One that holds a folder must outlast the signals that the program handles. It ends
    when it reads a line, or with the program, when its pipes close.
    """
    with _starting:
        process = subprocess.Popen(
            ["kettle", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            encoding="utf-8",
            errors="surrogateescape",
            start_new_session=holds,
            pass_fds=pass_fds,
            env={**os.environ, "KETTLE_WATCH_OWNED": "1"} if holds else None,
        )
    assert process.stdin and process.stdout
    with process.stdin, process.stdout:
        try:
            yield Command(process)
        finally:
            if holds and process.poll() is None:
                with suppress(BrokenPipeError):  # A forked worker may have the pipe.
                    os.write(process.stdin.fileno(), b"\n")
            process.terminate()
            process.wait()


def output(*arguments: str) -> str:
    """Run the command, and return the line that it prints."""
    with running(*arguments) as command:
        line = command.stdout.read()
        command.check(answered=line.endswith("\n"))
    return line.removesuffix("\n")


def flags(
    include: str | Iterable[str],
    exclude: str | Iterable[str],
    timeout: float | None = None,
) -> list[str]:
    """Spell the options that the commands share."""
    options = [] if timeout is None else [f"--timeout={timeout:f}s"]
    for name, globs in ("include", include), ("exclude", exclude):
        for glob in [globs] if isinstance(globs, str) else globs:
            options.append(f"--{name}={glob}")
    return options
