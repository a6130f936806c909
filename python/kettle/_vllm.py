# mypy: disable-error-code="import-not-found, misc, untyped-decorator"
"""vLLM's loader and weight-transfer engine. Importing this registers them."""

import copy
import os
import re
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from vllm.distributed.weight_transfer.base import (
    WeightTransferEngine,
    WeightTransferInitInfo,
    WeightTransferUpdateInfo,
)
from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory
from vllm.model_executor.layers.fused_moe.config import FusedMoEConfig
from vllm.model_executor.model_loader import register_model_loader, reload
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.model_executor.model_loader.ep_weight_filter import should_skip_weight
from vllm.model_executor.model_loader.reload import layerwise, meta, utils

from kettle._engines import choose_files, open_model, target_of, weights
from kettle._job import is_streamed
from kettle._release import Release, open
from kettle._vllm_folder import show_shards

_JOINED_EXPERTS = ".experts.gate_up_proj", ".experts.down_proj", ".mlp.gate.weight"
"""How transformers names the experts of a layer and their router, in a state dict."""
_EXPERT = re.compile(r"(?<=\.experts\.)[0-9]+(?=\.)")
_OTHER_HALF = {"w1": "w3", "w3": "w1", "gate_proj": "up_proj", "up_proj": "gate_proj"}
"""The names of the two projections that a gated expert has in one parameter."""


@register_model_loader("kettle")
class KettleLoader(DefaultModelLoader):
    """Streams the weights, and leaves the rest of a load to vLLM."""

    counter_before_loading_weights: float
    config_format = "auto"
    last_name = ""
    """The tensor that the model is loading."""

    def download_model(self, model_config: Any) -> None:
        """Do nothing, since no file is needed."""

    def load_weights(self, model: Any, model_config: Any) -> None:
        with self.explaining():
            super().load_weights(model, model_config)

    def get_all_weights(self, model_config: Any, model: Any) -> Any:
        self.config_format = model_config.config_format
        return super().get_all_weights(model_config, model)

    def _get_weights_iterator(self, source: Any) -> Iterator[tuple[str, Any]]:
        model = source.model_or_path
        target = target_of(model, source.revision)
        if target is None or os.path.isdir(model) and not is_streamed(target):
            raise ValueError(
                f"{model} is a folder, and --load-format kettle needs a model's name "
                "while online, or a target of `kettle run --stream`"
            )
        self.counter_before_loading_weights = (
            self.counter_before_loading_weights or time.perf_counter()
        )
        with open_model(target, model, self.load_config) as release:
            yield from self.read(release, source)

    def read(self, release: Release, source: Any) -> Iterator[tuple[str, Any]]:
        """Yield the tensors that the default loader would, from the release's folder."""
        if self.load_config.safetensors_load_strategy == "torchao":
            raise ValueError(
                "vLLM joins the parts of torchao's weights as it reads their files; use "
                "its own loader, without --stream"
            )
        settings = copy.copy(self.load_config)
        is_stated = self.config_format in ("hf", "mistral")
        settings.load_format = self.config_format if is_stated else "auto"

        def choose(folder: str) -> Any:
            patterns = source.allow_patterns_overrides
            return DefaultModelLoader(settings)._prepare_weights(
                folder, source.subfolder, None, source.fall_back_to_pt, patterns
            )[1]

        def is_unwanted(name: str) -> bool:
            is_unused = source.is_unused_weight and source.is_unused_weight(name)
            return bool(is_unused or should_skip_weight(name, self.local_expert_ids))

        for name, tensor in weights(
            release, choose_files(release, choose), is_unwanted
        ):
            self.last_name = name
            yield source.prefix + name, tensor
            del tensor

    @contextmanager
    def explaining(self) -> Iterator[None]:
        """Say why a model does not know the experts of a published state dict."""
        try:
            yield
        except (KeyError, ValueError, AttributeError) as error:
            if not self.last_name.endswith(_JOINED_EXPERTS):
                raise
            raise ValueError(
                f"vLLM cannot load {self.last_name}. Transformers joins and renames "
                "experts in a state dict, and vLLM may know only the names of the model's "
                "files. If this is a state dict, publish the folder that save_pretrained "
                f"writes instead. vLLM says: {error}"
            ) from error


@dataclass
class InitInfo(WeightTransferInitInfo):
    """Nothing, since a worker has no link to the trainer."""


@dataclass
class UpdateInfo(WeightTransferUpdateInfo):
    target: str
    """A tag, a commit or an identifier, so that every rank loads the same step."""
    timeout: float | None = 600
    """Bounds each wait, since the server answers nobody meanwhile."""


class KettleWeightTransferEngine(WeightTransferEngine):
    """Loads a published step into a running server."""

    init_info_cls = InitInfo
    update_info_cls = UpdateInfo

    def init_transfer_engine(self, init_info: InitInfo) -> None:
        pass

    def start_weight_update(self) -> None:
        reload.start_reload(self.model)
        # What a failed update has left would count toward this one, and end a layer early.
        for layer in self.model.modules():
            info = layerwise.get_layerwise_info(layer)
            info.load_numel = 0
            info.loaded_weights.clear()

    def receive_weights(self, update_info: UpdateInfo) -> None:
        target = update_info.target
        loader = KettleLoader(self.vllm_config.load_config)
        loader.config_format = self.model_config.config_format
        patterns = getattr(self.model, "allow_patterns_overrides", None)
        source = loader.Source(target, None, allow_patterns_overrides=patterns)
        names: list[str] = []

        def noting(tensors: Iterable[tuple[str, Any]]) -> Iterator[tuple[str, Any]]:
            for name, tensor in tensors:
                names.append(name)
                yield name, tensor
                del tensor

        with open(target, timeout=update_info.timeout) as release, loader.explaining():
            revision = target.partition("@")[2]
            if release.version and revision not in (release.tag, release.version):
                raise ValueError(f"{target} may move meanwhile; name a tag or a commit")
            loaded = self.model.load_weights(noting(loader.read(release, source)))
        # A parameter that the step lacks would keep the last step's values.
        is_quantized = self.model_config.quantization is not None
        if not is_quantized and loaded is not None:
            loader.track_weights_loading(self.model, loaded)
        lacking = _unloaded(self.model, is_quantized) or _few_experts(self.model, names)
        if lacking:
            raise ValueError(f"{target} lacks all or part of {', '.join(lacking[:8])}")

    def finish_weight_update(self) -> None:
        reload.finish_reload(self.model, self.model_config, self.device)

    def shutdown(self) -> None:
        pass


def _unloaded(model: Any, is_quantized: bool) -> list[str]:
    """Return the parameters that a reload layer by layer is still waiting for.

    vLLM's own check excuses every matrix, and only its direct reload has another.
    """
    filled: set[int] = set()
    waiting: dict[str, int] = {}
    for prefix, layer in model.named_modules():
        info = layerwise.get_layerwise_info(layer)
        if not info.can_load() or layerwise.is_deferred_attention_layer(layer):
            filled.update(map(id, layer.parameters(recurse=False)))
            continue
        own = {
            name: parameter
            for name, parameter in layer.named_parameters(recurse=False)
            if name not in meta.SKIP_LOAD_TENSORS and parameter.numel()
        }
        given = {name for name, _ in info.loaded_weights}
        if is_quantized and given:  # Some of its parameters are in no checkpoint.
            given = set(own)
        elif "w13_weight" in own:  # It has every expert, and each comes by itself.
            size = sum(map(utils.get_tensor_load_numel, own.values()))
            given = given if info.load_numel >= size else set()
        for name, parameter in own.items():
            tied = id(info.kernel_tensors[0].get(name, parameter))
            if name in given:
                filled.add(tied)
            else:
                waiting[f"{prefix}.{name}"] = tied
    return [name for name, tied in waiting.items() if tied not in filled]


def _few_experts(model: Any, names: Iterable[str]) -> list[str]:
    """Return the tensors that only some experts have, and the halves that all lack.

    A layer's experts share their parameters, so vLLM takes one tensor for all of one.
    """
    found = (getattr(layer, "moe_config", None) for layer in model.modules())
    configs = [config for config in found if isinstance(config, FusedMoEConfig)]
    needed = min((config.num_logical_experts for config in configs), default=0)
    counts = Counter(_EXPERT.sub("*", name) for name in names if _EXPERT.search(name))
    lacking = [name for name, count in counts.items() if count < needed]
    if configs and all(config.is_act_and_mul for config in configs):
        projections = {name.rpartition(".")[0] for name in counts}
        for start, _, own in (name.rpartition(".") for name in sorted(projections)):
            if own in _OTHER_HALF and f"{start}.{_OTHER_HALF[own]}" not in projections:
                lacking.append(f"{start}.{_OTHER_HALF[own]}")
    return lacking


WeightTransferEngineFactory.register_engine("kettle", KettleWeightTransferEngine)
if os.environ.get("KETTLE_STREAM"):
    show_shards()
