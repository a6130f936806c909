"""Starts jobs with `kettle run`, and looks at what `kettle.open` gives inside them."""

import subprocess
import sys
import unittest

import kettle
import numpy as np
from safetensors.numpy import save

STREAM = 'os.environ["KETTLE_STREAM"]'
FIRST = "model-00001-of-00002.safetensors"


def job(run: str, code: str) -> str:
    """Return what some code prints in a job, or the exit code of `run`."""
    start = "import os, kettle, numpy, pathlib\n"
    command = ["kettle", "run", *run.split(), "--", sys.executable, "-c", start + code]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    return f"exit {done.returncode}" if done.returncode else done.stdout.strip()


def weights(value: int) -> dict[str, "np.typing.NDArray[np.int64]"]:
    return {"w": np.full(1, value)}


class Jobs(unittest.TestCase):
    def test_a_stream_keeps_the_path_and_the_patterns_of_its_target(self) -> None:
        files = {"fp8/model.safetensors": save(weights(8)), "fp8/config.json": b"{}"}
        files |= {"config.json": b"{}", f"old/{FIRST}": save(weights(4))}
        files["old/model-00002-of-00002.safetensors"] = save(weights(5))
        kettle.publish_tensors(weights(32), "team/forms@1", files=files).wait()
        load = f'print(dict(kettle.open({STREAM}).tensors())["w"][0])'
        for run, want in {
            "team/forms": "32",
            "hf://team/forms/fp8": "8",
            "hf://team/forms@1/fp8/model.safetensors": "8",
            f"hf://team/forms/old/{FIRST}": "4",
            "team/forms --include fp8/*": "8",
            "team/forms --exclude model.* --exclude old/": "8",
            "team/forms --include *.json": "exit 2",
        }.items():
            self.assertEqual(job(f"--stream {run}", load), want, run)

    def test_the_folder_has_the_weights_that_engines_read_by_themselves(self) -> None:
        held = ["2_Dense/model.safetensors", "3_Dense/pytorch_model.bin"]
        held += ["joint_head.safetensors", "modules.json"]
        unheld = ["2_Dense/pytorch_model.bin", "consolidated.safetensors", "a[1].gguf"]
        files = dict.fromkeys(held + unheld, save(weights(1)))
        kettle.publish_tensors(weights(2), "team/embedder@1", files=files).wait()
        code = """os.chdir(os.environ["KETTLE_PATH"])
print(sorted(map(str, pathlib.Path().rglob("*.*"))))"""
        self.assertEqual(job("--stream team/embedder", code), str(held))

    def test_a_release_has_the_tag_that_the_job_holds(self) -> None:
        kettle.publish_tensors(weights(1), "team/tags@900").wait()
        code = """kettle.publish_tensors({"w": numpy.full(1, 1)}, "team/tags@final").wait()
print(*(kettle.open(f"team/tags{tag}").tag for tag in ("", "@900", "@final")))"""
        nested = "team/tags@900 -- kettle run team/tags@900"
        for run in "team/tags", "--stream team/tags@900", nested:
            self.assertEqual(job(run, code), "900 900 final", run)

    def test_a_held_step_that_has_been_retired_is_called_so(self) -> None:
        kettle.publish_tensors(weights(1), "team/retired@1").wait()
        code = """kettle.publish_tensors({"w": numpy.full(1, 2)}, "team/retired@2", keep=1).wait()
while True:
    try:
        with kettle.open("team/retired") as release:
            assert release.tag == "1"
    except kettle.KettleError as error:
        print(error.code)
        break"""
        self.assertEqual(job("team/retired", code), "8")


unittest.main()
