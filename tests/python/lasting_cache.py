"""Reads org/model by its name, into a cache of its own choice, in each way there is.

The arguments are that cache, and the commit that the job holds.
"""

import sys

import huggingface_hub as hub
from huggingface_hub.errors import EntryNotFoundError

cache, held = sys.argv[1:]
REPO, FILE = "org/model", "model.safetensors"

try:
    hub.hf_hub_download(REPO, "absent.json", cache_dir=cache)
except EntryNotFoundError:
    pass
else:
    raise AssertionError("a file that is absent has come")
answers: list[object] = [
    hub.hf_hub_download(REPO, FILE, cache_dir=cache),
    hub.HfApi().hf_hub_download(REPO, FILE, revision="main", cache_dir=cache),
    hub.snapshot_download(REPO, cache_dir=cache),
    hub.try_to_load_from_cache(REPO, FILE, cache, "main"),
    hub.hf_hub_download(REPO, FILE, cache_dir=cache, local_files_only=True),
    hub.HfApi().resolve_revision(REPO, cache_dir=cache).resolved,
]
for answer in answers:
    assert held in str(answer), answers
