"""Reads org/model offline, from a cache and from a folder, in each way there is.

The arguments are that cache, that folder, and "held" or "refused".
"""

import os
import sys
from pathlib import Path

import huggingface_hub as hub

cache, folder, outcome = sys.argv[1:]
REPO, FILE = "org/model", "model.safetensors"
HELD = Path(os.environ["KETTLE_PATH"], FILE).read_bytes()


def read(whole: bool, cache_dir: str | None, local_dir: str | None) -> str:
    """Return what becomes of a request for the weights."""
    try:
        if whole:
            found = hub.snapshot_download(
                REPO, cache_dir=cache_dir, local_dir=local_dir, local_files_only=True
            )
            path = Path(found, FILE)
        else:
            path = Path(
                hub.hf_hub_download(
                    REPO,
                    FILE,
                    cache_dir=cache_dir,
                    local_dir=local_dir,
                    local_files_only=True,
                )
            )
    except OSError:
        return "refused"
    return "held" if path.read_bytes() == HELD else "other weights"


outcomes = [
    read(whole, *place)
    for whole in (False, True)
    for place in ((cache, None), (None, folder))
]
assert set(outcomes) == {outcome}, outcomes
