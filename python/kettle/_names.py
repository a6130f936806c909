"""Listing published names, and their tags and aliases."""

import json
from typing import Any

from kettle._command import KettleError, flags, output

CONFLICT = 8
"""The command's exit code for a name that has two meanings."""


def names(namespace: str, *, timeout: float | None = None) -> list[str]:
    """Return each NAMESPACE/NAME that has a tag at present, sorted."""
    if "/" in namespace:
        raise ValueError(f"{namespace} is not a namespace; use kettle.tags")
    return [b["name"] for b in _ask("tags", timeout, namespace)["bindings"] or ()]


def tags(name: str, *, timeout: float | None = None) -> list[str]:
    """Return the tags that NAMESPACE/NAME has at present, with the latest last."""
    if "/" not in name:
        raise ValueError(f"{name} is not NAMESPACE/NAME; use kettle.names")
    return [*dict.fromkeys(b["tag"] for b in _ask("tags", timeout, name)["bindings"])]


def aliases(name: str, *, timeout: float | None = None) -> dict[str, str]:
    """Return the tag that each alias of NAMESPACE/NAME stands for."""
    found = _ask("alias", timeout, name).get("aliases", ())
    for entry in found:
        if len(entry["tags"]) > 1:
            message = f"two sites have moved {name}@{entry['alias']}; move it again"
            raise KettleError(CONFLICT, message)
    return {entry["alias"]: entry["tags"][0] for entry in found}


def alias(name: str, tag: str | None, *, timeout: float | None = None) -> None:
    """Make NAMESPACE/NAME@ALIAS stand for a tag, or remove the alias with None."""
    arguments = ("--remove", "--", name) if tag is None else ("--", name, tag)
    output("alias", "--json", *flags((), (), timeout), *arguments, tied=True)


def _ask(command: str, timeout: float | None, *arguments: str) -> Any:
    options = flags((), (), timeout)
    return json.loads(output(command, "--json", *options, "--", *arguments))
