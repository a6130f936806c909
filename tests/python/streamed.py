"""A job under `kettle run --stream team/job team/bare`, whose names have moved since."""

import os
from glob import glob
from pathlib import Path

import kettle
import numpy as np
from kettle import _engines, _job

held = Path(os.environ["KETTLE_PATH"])
assert [path.name for path in held.iterdir()] == ["config.json"]
assert os.environ["KETTLE_STREAM"] == os.environ["KETTLE_STREAM_1"]
assert os.environ["KETTLE_PATH_2"] == ""

for number, name in enumerate(["team/job", "team/bare"], 1):
    kettle.publish_tensors({"w": np.zeros(2)}, f"{name}@later").wait()
    with kettle.open(os.environ[f"KETTLE_STREAM_{number}"], exclude="*/*") as release:
        assert dict(release.tensors())["w"].all(), release.tag

[snapshot] = Path(os.environ["HF_HUB_CACHE"]).glob("models--team--job/snapshots/*")
for model in "team/job", str(held), str(snapshot):
    target = _engines.target_of(model, None)
    assert target and _job.is_streamed(target), model
    with kettle.open(target) as release:
        files = _engines.choose_files(release, lambda at: glob(f"{at}/*.safetensors"))
        assert files == ["model.safetensors"], files
        tensors = dict(_engines.weights(release, files, lambda name: name == "unused"))
        assert list(tensors) == ["w"] and tensors["w"].all(), model
assert _engines.target_of(".", None) is None and not _job.is_streamed("team/other")
with kettle.open("team/job") as release:
    files = _engines.choose_files(release, lambda at: glob(f"{at}/part/*"))
    assert files == ["part/model.safetensors"], files
    assert dict(_engines.weights(release, files, lambda _: False)).keys() == {
        "w",
        "unused",
    }
