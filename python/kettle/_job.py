"""What `kettle run --stream` tells the programs of its job."""

import json
import os
from collections.abc import Iterable, Iterator
from itertools import count

from kettle._shards import Filter


def streams() -> Iterator[tuple[str, str | None]]:
    """Yield each streamed target with its folder."""
    for number in count(1):
        if not (target := os.environ.get(f"KETTLE_STREAM_{number}")):
            return
        yield target, os.environ.get(f"KETTLE_PATH_{number}")


def is_streamed(target: str) -> bool:
    """Say whether the job was given some version of a target."""
    name = target.partition("@")[0].lower()
    return any(name == given.partition("@")[0].lower() for given, _ in streams())


def with_jobs_filter(
    target: str, include: str | Iterable[str], exclude: str | Iterable[str]
) -> Filter:
    """Add the job's --exclude to a caller's, and its --include if the caller has none."""
    own, text = Filter(include, exclude), os.environ.get("KETTLE_STREAM_FILTER")
    if not text or not is_streamed(target):
        return own
    jobs = {name: patterns or [] for name, patterns in json.loads(text).items()}
    return Filter(own.include or jobs["include"], own.exclude + jobs["exclude"])
