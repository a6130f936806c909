"""Check that a pass over many files has few open at once, against a stand-in command."""

from typing import Any, cast

from kettle._stream import FILES_AT_ONCE, Planner, Stream, Wanted

COUNT = 10 * FILES_AT_ONCE + 1


class Command:
    def __init__(self) -> None:
        self.sizes = [0] * COUNT
        self.open: set[int] = set()
        self.closed: list[int] = []
        self.replies: list[Any] = []

    def send(self, **request: list[int]) -> None:
        self.open.update(request.get("open", []))
        self.open.difference_update(request.get("close", []))
        self.closed += request.get("close", [])
        self.replies += [{"ready": index} for index in request.get("open", [])]
        assert len(self.open) <= 2 * FILES_AT_ONCE, len(self.open)

    def receive(self) -> list[Any]:
        return [self.replies.pop(0)]


def plan(index: int) -> Planner:
    yield from ()
    return Wanted([], whole=False)


command = Command()
assert not list(Stream.read(cast(Stream, command), range(COUNT), plan))
assert command.closed == list(range(COUNT))
