"""Running the `kettle` command."""

import os
import selectors
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import IO, Any

TIMED_OUT = 5
"""The command's exit code for a wait that took too long."""
LOG_PATIENCE = 1
"""For how many seconds a line that cannot be printed holds up its command."""

_starting = threading.RLock()
"""Delays another thread's fork, such as a data loader's, while a command is started.

The child would inherit the command's ends of the pipes, whose readers would then wait
until the child had ended.
"""
_tied: set[int] = set()
"""The inputs of the commands that must end with this process."""


def _untie_child() -> None:
    """Let go of those inputs. The numbers stay taken, since objects still have them."""
    _starting.release()
    while _tied:
        nothing = os.open(os.devnull, os.O_WRONLY)
        os.dup2(nothing, _tied.pop(), inheritable=False)
        os.close(nothing)


os.register_at_fork(
    before=_starting.acquire,
    after_in_parent=_starting.release,
    after_in_child=_untie_child,
)


@contextmanager
def letting_others_start() -> Iterator[None]:
    """Wrap a wait for another thread's command.

    A signal handler may be waiting in the middle of its own thread's start or fork.
    """
    depth = 0
    try:
        with suppress(RuntimeError):  # This thread does not have the lock, or no more.
            while True:
                _starting.release()
                depth += 1
        yield
    finally:
        for _ in range(depth):
            _starting.acquire()


class KettleError(Exception):
    """The command failed. `code` is its exit code, which says what kind of failure."""

    def __init__(self, code: int, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} (exit {self.code})"


def log(line: str) -> None:
    """Print to standard error, and wait only briefly for that.

    A signal handler may have interrupted a write there, and then has the stream's lock
    while it waits for a command. The line follows once the handler has ended.
    """

    def write() -> None:
        with suppress(Exception):  # A broken log must not end the command.
            print(line, end="", file=sys.stderr, flush=True)

    writer = threading.Thread(target=write, daemon=False)
    try:
        writer.start()
    except RuntimeError:  # Python refuses threads in an exit handler.
        write()
    else:
        writer.join(LOG_PATIENCE)


class Command:
    """A running command. It passes on what that reports, and keeps its last error."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self.stdin: IO[str] = process.stdin
        self.stdout: IO[str] = process.stdout
        self._process = process
        self._parent = os.getpid()
        self._error = ""
        relay = threading.Thread(target=self._pass_on, daemon=True)
        try:
            relay.start()
            self._finish_relay: Callable[[], None] = relay.join
        except RuntimeError:  # Python refuses threads in an exit handler.
            self._finish_relay = self._pass_on

    def _pass_on(self) -> None:
        if not self._process.stderr or self._process.stderr.closed:
            return
        with self._process.stderr as stderr:
            for line in stderr:
                log(line)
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
        self._finish_relay()
        code = self._process.wait()
        if code or not answered:
            raise KettleError(code or 1, self._error or "kettle was ended")


@contextmanager
def running(
    *arguments: str,
    holds: bool = False,
    tied: bool = False,
    quiet: bool = False,
    pass_fds: Sequence[int] = (),
    variables: Mapping[str, str] | None = None,
) -> Iterator[Command]:
    """Run the command for no longer than the block.

    One that holds a folder must outlast the signals that the program handles. It ends
    when it reads a line, or when the program and all that it has forked have ended.
    One that is tied is alike, but ends with this process.
    """
    owned = holds or tied
    environment = {**os.environ, **(variables or {})}
    with _starting:
        process = subprocess.Popen(
            ["kettle", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL if quiet else subprocess.PIPE,
            encoding="utf-8",
            errors="surrogateescape",
            start_new_session=owned,
            pass_fds=pass_fds,
            env={**environment, "KETTLE_WATCH_OWNED": "1"} if owned else environment,
        )
        assert process.stdin and process.stdout
        stdin = process.stdin.fileno()
        if tied:
            _tied.add(stdin)
    with process.stdin, process.stdout:
        try:
            yield Command(process)
        finally:
            _tied.discard(stdin)
            if owned and process.poll() is None:
                with suppress(BrokenPipeError):  # A forked worker may have the pipe.
                    os.write(stdin, b"\n")
            process.terminate()
            _discard_output(process, process.stdout.fileno())
            process.wait()


def _discard_output(process: "subprocess.Popen[str]", output: int) -> None:
    """Read until the command ends, which it cannot while it waits to write.

    To close the pipe would not do, since a forked worker may have it too.
    """
    with selectors.PollSelector() as selector:
        selector.register(output, selectors.EVENT_READ)
        while process.poll() is None:
            with suppress(BlockingIOError):
                if selector.select(0.01) and not os.read(output, 1 << 16):
                    return


def output(*arguments: str, **manner: Any) -> str:
    """Run the command as `running` does, and return the line that it prints."""
    with running(*arguments, **manner) as command:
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
