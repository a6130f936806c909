"""Following the versions of a name."""

import json
from collections.abc import Generator, Iterable
from dataclasses import dataclass
from pathlib import Path

from kettle._command import KettleError, flags, running


@dataclass(frozen=True)
class Version:
    """One version of a watched name."""

    version: str
    """The commit, as `kettle ls` shows it."""
    path: Path
    """A read-only folder with its files."""
    tag: str | None
    """Its tag, if it was published."""


def watch(
    name: str,
    *,
    skip: bool = False,
    include: str | Iterable[str] = (),
    exclude: str | Iterable[str] = (),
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
