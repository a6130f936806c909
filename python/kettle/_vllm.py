# mypy: disable-error-code="import-not-found, misc, untyped-decorator"
"""vLLM's loader and weight-transfer engine. Importing this registers them."""

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from vllm.distributed.weight_transfer.base import (
    WeightTransferEngine,
    WeightTransferInitInfo,
    WeightTransferUpdateInfo,
)
from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory
from vllm.model_executor.model_loader import register_model_loader, reload
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.model_executor.model_loader.ep_weight_filter import should_skip_weight

from kettle._engines import target_of, weights
from kettle._release import open


@register_model_loader("kettle")
class KettleLoader(DefaultModelLoader):
    """Streams the weights, and leaves the rest of a load to vLLM."""

    counter_before_loading_weights: float

    def download_model(self, model_config: Any) -> None:
        """Do nothing, since no file is needed."""

    def _get_weights_iterator(self, source: Any) -> Iterator[tuple[str, Any]]:
        target = target_of(source.model_or_path, source.revision)
        if target is None:
            raise ValueError(
                f"{source.model_or_path} is a folder, and --load-format kettle needs a "
                "model's name, or the KETTLE_PATH of `kettle run --stream`"
            )
        self.counter_before_loading_weights = (
            self.counter_before_loading_weights or time.perf_counter()
        )

        def is_unwanted(name: str) -> bool:
            is_unused = source.is_unused_weight and source.is_unused_weight(name)
            return bool(is_unused or should_skip_weight(name, self.local_expert_ids))

        patterns = source.allow_patterns_overrides
        tensors = weights(target, is_unwanted, patterns, source.subfolder)
        return ((source.prefix + name, tensor) for name, tensor in tensors)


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

    def receive_weights(self, update_info: UpdateInfo) -> None:
        target = update_info.target
        with open(target, timeout=update_info.timeout) as release:
            revision = target.partition("@")[2]
            if release.version and revision not in (release.tag, release.version):
                raise ValueError(f"{target} may move meanwhile; name a tag or a commit")
            loaded = self.model.load_weights(release.tensors(framework="pt"))
        # A parameter that the step lacks would keep the last step's values.
        if self.model_config.quantization is None and loaded is not None:
            loader = DefaultModelLoader(self.vllm_config.load_config)
            loader.track_weights_loading(self.model, loaded)

    def finish_weight_update(self) -> None:
        reload.finish_reload(self.model, self.model_config, self.device)

    def shutdown(self) -> None:
        pass


WeightTransferEngineFactory.register_engine("kettle", KettleWeightTransferEngine)
