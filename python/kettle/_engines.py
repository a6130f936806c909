"""What the plugins for vLLM and SGLang share. Each engine calls its entry point.

An engine's own code chooses the files, in an outline of the release. The plugins only
replace the reading of those files.
"""

import os
import re
from collections.abc import Callable, Iterator, Sequence
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from kettle._command import KettleError
from kettle._job import is_streamed, streams
from kettle._release import Release, open
from kettle._safetensors import INVALID, NOT_FOUND

_SNAPSHOT = re.compile(r"/models--([^/]+)/snapshots/([0-9a-f]+)$")
"""Offline, an engine replaces a model's name with its folder in the hub's cache."""


def target_of(model: str, revision: str | None) -> str | None:
    """Return the target that an engine's model means, or None for any other folder."""
    if not os.path.isdir(model):
        # The text is still the branch's name, once the hub's client has fixed a commit.
        if getattr(revision, "_repo_id", None) in (None, model):
            revision = getattr(revision, "resolved", revision)
        return f"{model}@{revision}" if revision and "@" not in model else model
    for target, folder in streams():
        if folder and os.path.realpath(folder) == os.path.realpath(model):
            return target
    if found := _SNAPSHOT.search(os.path.abspath(model)):
        return f"{found[1].replace('--', '/')}@{found[2]}"
    return None


def open_model(target: str, model: str, load_config: Any) -> Release:
    """Open an engine's model. Its --ignore-patterns apply only to what it downloads."""
    ignored = None if os.path.isdir(model) else load_config.ignore_patterns
    return open(target, exclude=ignored or ())


def choose_files(release: Release, choose: Callable[[str], Sequence[str]]) -> list[str]:
    """Return the files that an engine would read from a folder with the release.

    `choose` is given a folder with the release's indexes, whose other files are empty.
    """
    listing = release._listing()
    with TemporaryDirectory(prefix="kettle-outline-") as folder:
        for path in release.files:
            (file := Path(folder, path)).parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(
                release.read(path) if ".safetensors.index." in path else b""
            )
        try:
            chosen = sorted({os.path.relpath(path, folder) for path in choose(folder)})
        except (FileNotFoundError, RuntimeError, KeyError) as error:
            why = str(error).replace(folder, listing.title)
            message = f"the engine finds no whole model in {listing.title}: {why}"
            raise KettleError(NOT_FOUND, message) from error
    for path in chosen:
        if not path.endswith(".safetensors") or path not in release.files:
            raise KettleError(
                INVALID,
                f"the engine reads {path} of {listing.title}, and only safetensors "
                "files can be streamed; use the engine's own loader, without --stream",
            )
    if not chosen:
        raise KettleError(NOT_FOUND, f"the engine finds no weights in {listing.title}")
    listing.check_series(chosen)
    return chosen


def weights(
    release: Release, files: Sequence[str], is_unwanted: Callable[[str], bool]
) -> Iterator[tuple[str, Any]]:
    """Yield the torch tensors of some files."""
    return release._values(files, lambda n, _: None if is_unwanted(n) else ..., "pt")


def register_with_vllm() -> None:
    """Add `--load-format kettle`, and the weight-transfer backend of that name."""
    import_module("kettle._vllm")  # It registers them, and only once.


def register_with_sglang() -> None:
    """Have the default loader stream the targets of `kettle run --stream`."""
    if os.environ.get("KETTLE_STREAM"):
        hooks = import_module("sglang.srt.plugins.hook_registry")
        method = (
            "sglang.srt.model_loader.loader.DefaultModelLoader._get_weights_iterator"
        )
        hooks.HookRegistry.register(method, _sglang_weights, hooks.HookType.AROUND)


def _sglang_weights(
    original: Callable[..., Any], loader: Any, source: Any, **options: Any
) -> Any:
    target = target_of(source.model_or_path, source.revision)
    if target is None or not is_streamed(target) or options.get("resolved_source"):
        return original(loader, source, **options)
    return import_module("kettle._sglang").stream(loader, source, target)
