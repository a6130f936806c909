# mypy: disable-error-code="import-not-found"
"""SGLang's reading of a streamed target."""

import os
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from sglang.srt.configs.load_config import LoadFormat
from sglang.srt.model_loader import loader as sglang

from kettle._engines import choose_files, open_model, weights
from kettle._shards import INDEX


def stream(loader: Any, source: Any, target: str) -> Iterator[tuple[str, Any]]:
    """Stand in for the default loader's `_get_weights_iterator`."""
    config = source.model_config
    if config and sglang.get_row_fp8_precision(config.hf_config) in ("fp8", "nvfp4"):
        raise ValueError(f"SGLang converts {target} from files; leave out --stream")
    if _has_checksum():
        raise ValueError("--model-checksum needs files; leave it out, or --stream")
    tensors = _tensors(loader, source, target)
    if (draft := loader.load_config.draft_model_idx) is not None:
        filtered: Iterator[tuple[str, Any]]
        filtered = loader._filter_mtp_weights(tensors, source.prefix, draft)
        return filtered
    return ((source.prefix + name, tensor) for name, tensor in tensors)


def _has_checksum() -> bool:
    with suppress(ValueError):  # A loader may be used with no server.
        if sglang.get_server_args():
            return sglang.get_model().model_checksum is not None
    return False


def _tensors(loader: Any, source: Any, target: str) -> Iterator[tuple[str, Any]]:
    config, settings = source.model_config, loader.load_config

    def choose(folder: str) -> Any:
        _, files, is_safetensors = loader._prepare_weights(
            folder,
            None,
            source.fall_back_to_pt,
            source.allow_patterns_overrides,
            source.safetensors_index_file,
            verify_checksum=False,
        )
        if is_safetensors and config:
            return sglang.maybe_add_mtp_safetensors(
                files, folder, INDEX, config.hf_config
            )
        return files

    def is_unwanted(name: str) -> bool:
        has_rule = source.is_unused_weight and not source.prefix
        is_draft = settings.draft_model_idx is not None
        return bool(has_rule and not is_draft and source.is_unused_weight(name))

    # SGLang looks for two formats in a folder's shards, which --stream has left out.
    is_folder = os.path.isdir(source.model_or_path)
    unseen = f"SGLang must see the files of {target} to build its model; give its name"
    unseen += " while online, or leave out --stream"
    with open_model(target, source.model_or_path, settings) as release:
        files = choose_files(release, choose)
        is_mistral = any(path.startswith("consolidated") for path in files)
        if is_folder and is_mistral and settings.load_format != LoadFormat.MISTRAL:
            raise ValueError(unseen)
        is_plain = is_folder and config and not getattr(config, "quantization", None)
        for name, tensor in weights(release, files, is_unwanted):
            if is_plain and "experts" in name and "float8" in str(tensor.dtype):
                raise ValueError(unseen)
            yield name, tensor
            del tensor
