"""Pull, stream, publish and watch model weights with Kettle.

Each function runs the `kettle` command, which must be on PATH and finds its daemon
as usual, such as by KETTLE_DATA. What the command reports goes to `sys.stderr`.
"""

import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from os import PathLike, fspath
from pathlib import Path

from kettle._command import KettleError, flags, output, running
from kettle._names import alias, aliases, names, tags
from kettle._release import Release, open
from kettle._steps import Step, publish_files, publish_options, publish_tensors
from kettle._updates import Update, updates
from kettle._watch import Version, watch

__all__ = [
    "KettleError",
    "Release",
    "Step",
    "Update",
    "Version",
    "alias",
    "aliases",
    "hold",
    "names",
    "open",
    "publish",
    "publish_tensors",
    "pull",
    "tags",
    "updates",
    "watch",
]

Globs = str | Iterable[str]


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
    options = flags(include, exclude) + publish_options(part, keep, timeout)
    return publish_files(fspath(path), name, part, options)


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
