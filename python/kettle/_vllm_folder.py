# mypy: disable-error-code="import-not-found"
"""Shows vLLM the shards that `kettle run --stream` has left out of a model's folder.

vLLM looks at their names and headers before it builds a model: for Mistral's format, a
head of its own, the type, and the layers that are quantized. Where it finds no shard, it
builds another model and says nothing.
"""

import os
from fnmatch import fnmatch
from functools import cache
from pathlib import Path
from typing import Any

from vllm.transformers_utils import config, repo_utils

from kettle._engines import target_of
from kettle._job import is_streamed
from kettle._release import open


def show_shards() -> None:
    list_files = repo_utils.list_filtered_repo_files
    read_headers = config._read_safetensors_metadata_in_dir

    def list_all_files(
        model_name_or_path: str, allow_patterns: list[str], *rest: Any, **options: Any
    ) -> list[str]:
        found = list_files(model_name_or_path, allow_patterns, *rest, **options)
        if not (target := _streamed(model_name_or_path)):
            return list(found)
        more = [
            path
            for path in _shards(target)
            if any(fnmatch(os.path.basename(path), p) for p in allow_patterns)
        ]
        return [*dict.fromkeys([*found, *more])]

    def read_all_headers(local_dir: Path) -> Any:
        target = _streamed(local_dir)
        return dict(_headers(target)) if target else read_headers(local_dir)

    repo_utils.list_filtered_repo_files = list_all_files
    config._read_safetensors_metadata_in_dir = read_all_headers


def _streamed(model: str | Path) -> str | None:
    target = target_of(str(model), None) if os.path.isdir(model) else None
    return target if target and is_streamed(target) else None


@cache
def _shards(target: str) -> list[str]:
    with open(target) as release:
        return [path for path in release.files if path.endswith(".safetensors")]


@cache
def _headers(target: str) -> dict[str, Any]:
    with open(target) as release:
        tensors = release._headers([p for p in _shards(target) if "/" not in p])
    return {t.name: {"dtype": t.dtype, "shape": list(t.shape)} for t in tensors}
