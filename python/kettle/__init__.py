"""Pull, stream, publish and watch model weights with Kettle.

Each function runs the `kettle` command, which must be on PATH and finds its daemon
as usual, such as by KETTLE_DATA. What the command reports goes to `sys.stderr`.
"""

import json
import signal
from collections.abc import Generator, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from os import PathLike, fspath
from pathlib import Path

from kettle._command import KettleError, flags, output, running
from kettle._release import Release, open

__all__ = [
    "KettleError",
    "Release",
    "Version",
    "hold",
    "open",
    "publish",
    "pull",
    "watch",
]

Globs = str | Iterable[str]


@dataclass(frozen=True)
class Version:
    """One version of a watched name."""

    version: str
    """The commit, as `kettle ls` shows it."""
    path: Path
    """A read-only folder with its files."""
    tag: str | None
    """Its tag, if it was published."""


def pull(
    target: str,
    to: str | PathLike[str] | None = None,
    *,
    include: Globs = (),
    exclude: Globs = (),
    timeout: float | None = None,
) -> Path:
    """Get a verified copy, into `to` or else the Hugging Face cache. Return its path.

    The files under `to` are your own, and you may write to them.
    """
    options = flags(include, exclude, timeout)
    if to is not None:
        options += [f"--to={fspath(to)}", "--copy"]
    return Path(output("pull", *options, "--", target))


def publish(
    path: str | PathLike[str],
    name: str,
    *,
    part: tuple[int, int] | None = None,
    keep: int | None = None,
    include: Globs = (),
    exclude: Globs = (),
    timeout: float | None = None,
) -> str:
    """Publish a file or folder as NAMESPACE/NAME@TAG, and return its identifier.

    It returns once two machines keep the release. With `part=(rank + 1, world_size)`,
    every rank must call it, and each returns once the whole is published.
    `keep` then unpublishes all but so many of the latest tags.
    """
    options = flags(include, exclude, timeout)
    if part is not None:
        options.append(f"--part={part[0]}/{part[1]}")
    if keep is not None:
        options.append(f"--keep={keep}")
    return output("publish", *options, "--", fspath(path), name)


def watch(
    name: str,
    *,
    skip: bool = False,
    include: Globs = (),
    exclude: Globs = (),
    timeout: float | None = None,
) -> Generator[Version, None, None]:
    """Yield the present version of a name or a branch, and then each new one.

    A version's folder stays until the next has been yielded, or the loop ends.
    With `skip`, each is the newest on this machine when the loop asks for it.

    It raises KettleError if the next version exists and cannot be had, such as with
    code 6 for want of room, and with code 5 if the loop has waited `timeout` seconds.
    """
    options = [*flags(include, exclude), f"--skip={skip}", "--linger=0", "--json"]
    with running("watch", *options, "--", name, holds=True) as command:
        for line in command.lines(timeout):
            fields = json.loads(line)
            if "error" in fields:
                raise KettleError(fields["code"], fields["error"])
            yield Version(fields["version"], Path(fields["path"]), fields.get("tag"))
        command.check(answered=False)


@contextmanager
def hold(
    target: str,
    *,
    include: Globs = (),
    exclude: Globs = (),
    timeout: float | None = None,
) -> Iterator[Path]:
    """Give a read-only folder with a release, which stays until the block ends."""
    # A scheduler may signal every process, and the program may go on.
    spared = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP, signal.SIGCHLD}
    trap = "trap '' " + " ".join(str(int(number)) for number in spared)
    job = ["sh", "-c", f'{trap}; printf "%s\\n" "$KETTLE_PATH"; read -r _']
    options = flags(include, exclude, timeout)
    with running("run", *options, target, "--", *job, holds=True) as run:
        folder = run.stdout.readline().removesuffix("\n")
        if not folder:
            run.check(answered=False)
        yield Path(folder)
        if run.has_ended():
            run.check(answered=False)
