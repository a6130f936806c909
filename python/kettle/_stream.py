"""Reading parts of a release's files into shared memory, through `kettle stream`."""

import json
import os
import selectors
from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from kettle import _memory
from kettle._command import TIMED_OUT, KettleError, running

IN_FLIGHT = 64 << 20
"""How many bytes are asked for at once. The daemon fetches further ahead by itself."""
MAX_READS = 512
FILES_AHEAD, BYTES_AHEAD = 64, 8 << 30
"""Files are begun until either is reached, so the daemon knows what comes next."""
FILES_AT_ONCE = 256
"""Files are opened so many at a time, and twice that are open at most."""
SPARE_MEMORY = 1 << 30
"""Room beyond the files' sizes, for the gaps between tensors."""


class Extent(NamedTuple):
    """Some rows of bytes in a file, which are read into one buffer."""

    offset: int
    length: int
    stride: int
    rows: int

    @property
    def size(self) -> int:
        return self.length * self.rows


def run(offset: int, length: int) -> Extent:
    """Return an extent of one row."""
    return Extent(offset, length, length, 1)


@dataclass
class Wanted:
    """What to read of one file, each with a label that comes back with its bytes."""

    extents: list[tuple[Any, Extent]]
    whole: bool
    """Whether that, with what the planner has read, is all of the file."""


Planner = Generator[int, bytes, Wanted]
"""Decides what to read of a file. It yields how many of its first bytes it needs."""


@dataclass
class _File:
    """A file that is ready."""

    index: int
    planner: Planner
    head: bytes | None = None
    """The answer to the planner's last question, until the planner has had it."""
    unanswered: int = 0
    """Counts the reads, sent or not, and the check of the digest."""


class Stream:
    """One run of the command, with its memory. It serves one pass at a time.

    The command opens the release by itself, and `await_release` waits for that.
    """

    release: Any = None

    def __init__(self, arguments: Sequence[str], timeout: float | None) -> None:
        self._timeout = timeout
        self._owner = os.getpid()
        self._unread = b""
        with ExitStack() as stack:
            self._fd = fd = _memory.create()
            stack.callback(os.close, fd)
            self._command = stack.enter_context(
                running(
                    "stream", f"--memory-fd={fd}", *arguments, holds=True, pass_fds=[fd]
                )
            )
            self._replies = stack.enter_context(selectors.PollSelector())
            self._replies.register(self._command.stdout, selectors.EVENT_READ)
            self._stack = stack.pop_all()

    def await_release(self) -> Any:
        """Return the command's description of the release, or close the stream."""
        if self.release is None:
            try:
                [release] = self.receive()
                self.sizes: list[int] = [file["size"] for file in release["files"]]
                self.memory = _memory.Memory(self._fd, sum(self.sizes) + SPARE_MEMORY)
                self._stack.callback(self.memory.close)
                self.release = release
            except BaseException:
                self.close()
                raise
        return self.release

    def is_unused(self) -> bool:
        """Say whether the program has dropped all that the stream has given it."""
        return self.release is None or self.memory.is_unused()

    def is_own(self) -> bool:
        """Say whether this process started the stream, and is no fork of that one."""
        return self._owner == os.getpid()

    def close(self) -> None:
        if self.is_own():
            with suppress(BrokenPipeError):
                self._stack.close()

    def _check_own(self) -> None:
        """A child that went on would take replies that its parent is waiting for."""
        if not self.is_own():
            raise ValueError("the process forked during a load")

    def send(self, **request: object) -> None:
        self._check_own()
        line = json.dumps(request, separators=(",", ":")).encode() + b"\n"
        with suppress(BrokenPipeError):  # The next `receive` says why.
            while line:
                line = line[os.write(self._command.stdin.fileno(), line) :]

    def receive(self) -> list[Any]:
        """Return the replies that have come, which are at least one."""
        self._check_own()
        while b"\n" not in self._unread:
            if not self._replies.select(self._timeout):
                self._time_out()
            self._check_own()
            more = os.read(self._command.stdout.fileno(), 1 << 16)
            if not more:
                self._command.check(answered=False)
            self._unread += more
        *lines, self._unread = self._unread.split(b"\n")
        return [json.loads(line) for line in lines]

    def _time_out(self) -> None:
        """Have the command say what it was waiting for."""
        self.send(timed_out=f"{self._timeout} s")
        while self._replies.select(5):
            if not os.read(self._command.stdout.fileno(), 1 << 16):
                self._command.check(answered=False)
        raise KettleError(TIMED_OUT, f"timed out: nothing came for {self._timeout} s")

    def read(
        self, files: Sequence[int], plan: Callable[[int], Planner]
    ) -> Iterator[tuple[Any, Any]]:
        """Yield each label that the files' planners give, with a buffer of its bytes."""
        return _Pass(self, plan, len(files), list(files)).run()


@dataclass
class _Pass:
    """One reading of some files. They are planned in the order that they get ready."""

    stream: Stream
    plan: Callable[[int], Planner]
    unfinished: int
    unopened: list[int]
    ready: deque[int] = field(default_factory=deque)
    planning: deque[_File] = field(default_factory=deque)
    begun: dict[int, _File] = field(default_factory=dict)
    unsent: deque[tuple[_File, Any, Extent]] = field(default_factory=deque)
    sent: dict[int, tuple[_File, Any, int, int]] = field(default_factory=dict)
    """The file, the label, the place and the size of each read, by its ID."""
    in_flight: int = 0
    last_id: int = 0
    arrived: deque[tuple[Any, Any]] = field(default_factory=deque)
    request: dict[str, list[Any]] = field(default_factory=dict)
    """What has yet to be sent."""

    def run(self) -> Iterator[tuple[Any, Any]]:
        while self.unfinished or self.arrived:
            self.begin_files()
            self.open_files()
            self.send_reads()
            self.flush()
            if self.arrived:
                label, buffer = self.arrived.popleft()
                self.in_flight -= len(buffer)
                yield label, buffer
                del buffer
            if self.unfinished and not self.arrived and self.awaits_reply():
                for reply in self.stream.receive():
                    self.hear(reply)
        self.flush()

    def awaits_reply(self) -> bool:
        """Say whether nothing more can be asked for until the command has answered."""
        return not self.request and not self.may_send() and not self.may_begin()

    def flush(self) -> None:
        if self.request:
            self.stream.send(**self.request)
            self.request = {}

    def hear(self, reply: Any) -> None:
        if "ready" in reply:
            self.ready.append(reply["ready"])
        if "checked" in reply:
            self.count_answer(self.begun[reply["checked"]])
        for read in reply.get("done", ()):
            file, label, place, size = self.sent.pop(read)
            buffer = self.stream.memory.view(place, size)
            if label is _HEAD:
                file.head, self.in_flight = bytes(buffer), self.in_flight - size
            else:
                self.arrived.append((label, buffer))
                self.count_answer(file)

    def count_answer(self, file: _File) -> None:
        file.unanswered -= 1
        if not file.unanswered:
            self.request.setdefault("close", []).append(file.index)
            del self.begun[file.index]
            self.unfinished -= 1

    def open_files(self) -> None:
        """Open some more, if few are open. Each costs the daemon memory."""
        while self.unopened and self.unfinished - len(self.unopened) <= FILES_AT_ONCE:
            self.request.setdefault("open", []).extend(self.unopened[:FILES_AT_ONCE])
            del self.unopened[:FILES_AT_ONCE]

    def may_begin(self) -> bool:
        if not self.ready or len(self.begun) >= FILES_AHEAD:
            return False
        sizes = [self.stream.sizes[index] for index in self.begun]
        return sum(sizes[1:]) < BYTES_AHEAD

    def begin_files(self) -> None:
        while self.may_begin():
            index = self.ready.popleft()
            file = self.begun[index] = _File(index, self.plan(index))
            self.planning.append(file)
            self.ask_planner(file)
        while self.planning and self.planning[0].head is not None:
            self.ask_planner(self.planning[0])

    def ask_planner(self, file: _File) -> None:
        head, file.head = file.head, None
        try:
            length = next(file.planner) if head is None else file.planner.send(head)
        except StopIteration as end:
            self.planning.remove(file)
            self.expect(file, end.value)
        else:
            self.send_read(file, _HEAD, run(0, length))

    def expect(self, file: _File, wanted: Wanted) -> None:
        file.unanswered = 1
        if wanted.whole:
            self.request.setdefault("check", []).append(file.index)
            file.unanswered += 1
        for label, extent in wanted.extents:
            if not extent.size:
                self.arrived.append((label, bytearray()))
                continue
            self.request.setdefault("expect", []).append((file.index, *extent))
            self.unsent.append((file, label, extent))
            file.unanswered += 1
        self.count_answer(file)

    def may_send(self) -> bool:
        if not self.unsent or len(self.sent) + len(self.arrived) >= MAX_READS:
            return False
        # The next large tensor comes while the program works on one.
        return self.in_flight < IN_FLIGHT or len(self.sent) + len(self.arrived) < 2

    def send_reads(self) -> None:
        while self.may_send():
            self.send_read(*self.unsent.popleft())

    def send_read(self, file: _File, label: Any, extent: Extent) -> None:
        place = self.stream.memory.take(extent.size)
        self.last_id += 1
        self.sent[self.last_id] = file, label, place, extent.size
        self.in_flight += extent.size
        read = (self.last_id, place, file.index, *extent)
        self.request.setdefault("read", []).append(read)


_HEAD = object()
"""The label of a planner's own read."""
