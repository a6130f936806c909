"""What the plugins for vLLM and SGLang share. Each engine calls its entry point."""

import os
import re
from collections.abc import Callable, Iterator, Sequence
from importlib import import_module
from itertools import count
from typing import Any

from kettle._release import open
from kettle._shards import INDEX

_SNAPSHOT = re.compile(r"/models--([^/]+)/snapshots/([0-9a-f]+)$")
"""Offline, an engine replaces a model's name with its folder in the hub's cache."""


def target_of(model: str, revision: str | None) -> str | None:
    """Return the target that an engine's model means, or None for any other folder."""
    if not os.path.isdir(model):
        return f"{model}@{revision}" if revision and "@" not in model else model
    for target, folder in _streams():
        if folder and os.path.realpath(folder) == os.path.realpath(model):
            return target
    if found := _SNAPSHOT.search(os.path.abspath(model)):
        return f"{found[1].replace('--', '/')}@{found[2]}"
    return None


def is_streamed(target: str) -> bool:
    """Say whether `kettle run --stream` was given some version of a target."""
    name = target.partition("@")[0].lower()
    return any(name == given.partition("@")[0].lower() for given, _ in _streams())


def _streams() -> Iterator[tuple[str, str | None]]:
    for number in count(1):
        if not (target := os.environ.get(f"KETTLE_STREAM_{number}")):
            return
        yield target, os.environ.get(f"KETTLE_PATH_{number}")


def weights(
    target: str,
    is_unwanted: Callable[[str], bool],
    patterns: Sequence[str] | None = None,
    subfolder: str | None = None,
) -> Iterator[tuple[str, Any]]:
    """Yield the torch tensors that an engine would read from the release's folder."""
    folder = f"{subfolder.strip('/')}/" if subfolder else ""
    is_narrowed = folder or patterns  # If not, a missing shard is an error.
    include = [folder + pattern for pattern in patterns or ["*"] if is_narrowed]
    release = open(target, include=include)
    # Subfolders hold other models, unless an index or a pattern leads to them.
    nested = [path for path in release.files if "/" in path.removeprefix(folder)]
    is_guided = patterns or folder + INDEX in release.files
    if not is_guided and any(path.endswith(".safetensors") for path in nested):
        release.close()
        release = open(target, include=include, exclude=folder + "*/*")
    with release:
        yield from release.tensors(lambda n, _: None if is_unwanted(n) else ..., "pt")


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
    sglang = import_module("sglang.srt.model_loader.loader")
    config = source.model_config
    if config and sglang.get_row_fp8_precision(config.hf_config) in ("fp8", "nvfp4"):
        raise ValueError(f"SGLang converts {target} from files; leave out --stream")
    is_unused = source.is_unused_weight or (lambda name: False)
    tensors = weights(target, is_unused, source.allow_patterns_overrides)
    if (draft := loader.load_config.draft_model_idx) is not None:
        return loader._filter_mtp_weights(tensors, source.prefix, draft)
    return ((source.prefix + name, tensor) for name, tensor in tensors)
