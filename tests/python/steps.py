"""Publishes tensors from memory, and applies them. KETTLE_DATA is a daemon's folder."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import unittest
from collections.abc import Iterator, Mapping
from typing import Any
from unittest import mock

import kettle
import numpy as np
import torch
from safetensors.torch import load_file

SECOND_KEEPER = int(sys.argv.pop(1))
"""The process ID of the site's only other daemon."""


def model(seed: int) -> dict[str, torch.Tensor]:
    torch.manual_seed(seed)
    return {
        "large": torch.randn(1200, 2048),
        "half": torch.randn(300, 301).bfloat16(),
        "turned": torch.randn(400, 500).T,
        "eighth": torch.randn(7).to(torch.float8_e4m3fn),
        "mask": torch.randn(3) > 0,
        "count": torch.tensor(seed),
        "empty": torch.zeros(0, 4),
        "größe": torch.nn.Parameter(torch.randn(5)),
    }


def bits(state: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    def content(t: torch.Tensor) -> int:
        flat = t.detach().contiguous().view(-1)
        return hash(flat.view(torch.uint8).numpy().tobytes())

    return {name: (t.dtype, t.shape, content(t)) for name, t in state.items()}


def pulled(target: str) -> dict[str, torch.Tensor]:
    with kettle.hold(target, timeout=100) as folder:
        shards = [load_file(path) for path in folder.glob("*.safetensors")]
    return {name: tensor for shard in shards for name, tensor in shard.items()}


@contextlib.contextmanager
def no_second_keeper() -> Iterator[None]:
    os.kill(SECOND_KEEPER, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(SECOND_KEEPER, signal.SIGCONT)


def trainer(code: str) -> "subprocess.CompletedProcess[str]":
    start = "import atexit, os, kettle, numpy; state = {'w': numpy.ones(9)}\n"
    command = [sys.executable, "-c", start + textwrap.dedent(code)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


small_shards = mock.patch("kettle._layout.SHARD_SIZE", 1000)


class Publishing(unittest.TestCase):
    def test_steps_that_nobody_waits_for_are_right_and_in_order(self) -> None:
        state, steps = model(0), []
        for seed in range(5):  # The later ones use the memory of the first.
            with torch.no_grad():
                for name, tensor in model(seed).items():
                    state[name].copy_(tensor)
            steps.append(kettle.publish_tensors(state, f"team/order@{seed}"))
        for seed, step in enumerate(steps):
            self.assertEqual(bits(pulled(step.wait())), bits(model(seed)))
        self.assertEqual(kettle.tags("team/order"), list("01234"))

    def test_the_identifier_follows_from_the_tensors_alone(self) -> None:
        a, b = np.arange(1 << 18, dtype="<f4").reshape(512, 512), np.arange(3)
        states: list[dict[str, Any]] = [
            {"a": a, "b": b},
            {"b": b.astype(">i8"), "a": np.asfortranarray(a)},
            {"b": torch.from_numpy(b), "a": torch.from_numpy(a)},
        ]
        steps = [
            kettle.publish_tensors(state, f"team/same@{i}", files={"a/b": b""}, keep=2)
            for i, state in enumerate(states)
        ]
        # It must not change between releases either.
        self.assertEqual({step.wait()[:16] for step in steps}, {"4c36c8f2a1b814d4"})
        self.assertEqual(kettle.tags("team/same"), ["1", "2"])

    @small_shards
    def test_ranks_divide_a_model_or_bring_their_own_tensors(self) -> None:
        state = model(1)
        whole = kettle.publish_tensors(state, "team/parts@whole").wait()
        steps = [
            kettle.publish_tensors(state, "team/parts@cut", part=(i, 7), divide=True)
            for i in range(1, 8)
        ]
        self.assertEqual({step.wait() for step in steps}, {whole})

        own = [{"large": state.pop("large")}, {}, state]
        steps = [
            kettle.publish_tensors(s, "team/parts@own", part=(i, 3), files={"c": b"c"})
            for i, s in enumerate(own, 1)
        ]
        self.assertEqual(bits(pulled(steps[0].wait())), bits(model(1)))

    def test_wait_needs_the_second_keeper_and_the_call_does_not(self) -> None:
        with no_second_keeper():
            step = kettle.publish_tensors(model(2), "team/slow@1")
            with self.assertRaises(kettle.KettleError) as raised:
                step.wait(0.5)
            self.assertEqual((raised.exception.code, step.done()), (5, False))
        self.assertEqual(bits(pulled(step.wait())), bits(model(2)))

    def test_a_failure_is_raised_by_a_later_call(self) -> None:
        state = {"w": np.ones(3)}
        step = kettle.publish_tensors(state, "unlisted/name@1")
        step._await()
        with self.assertRaisesRegex(kettle.KettleError, "unlisted/name@1"):
            kettle.publish_tensors(state, "team/after@1")
        kettle.publish_tensors(state, "team/after@2").wait()
        self.assertEqual(kettle.tags("team/after"), ["2"])

    def test_a_trainer_that_exits_finishes_its_steps_or_fails(self) -> None:
        done = trainer("for i in 1, 2: kettle.publish_tensors(state, f'team/go@{i}')")
        self.assertEqual((done.returncode, kettle.tags("team/go")), (0, ["1", "2"]))
        done = trainer("""
            atexit.register(print, "handled")
            kettle.publish_tensors({"w": numpy.zeros(9)}, "team/go@1")
        """)
        self.assertEqual((done.returncode, done.stdout), (2, "handled\n"))
        self.assertIn("publishing team/go@1", done.stderr)

    def test_a_forked_child_does_not_write_to_its_parents_snapshots(self) -> None:
        done = trainer("""
            kettle.publish_tensors(state, "team/fork@1").wait()
            [spare] = kettle._steps._ledger.spares._free
            before = bytes(spare._maps[0])
            if not os.fork():
                kettle.publish_tensors({"w": numpy.zeros(9)}, "team/fork@2").wait()
                os._exit(0)
            assert os.wait()[1] == 0 and bytes(spare._maps[0]) == before
        """)
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_a_fork_just_after_the_call_does_not_hold_the_step_up(self) -> None:
        done = trainer("""
            import _posixsubprocess, subprocess, threading, time
            starting = threading.Event()
            def slowly(*arguments):  # The pipes have been made.
                starting.set(), time.sleep(0.2)
                return _posixsubprocess.fork_exec(*arguments)
            subprocess._fork_exec = slowly
            step = kettle.publish_tensors(state, "team/loader@1")
            assert starting.wait(30)
            if not (loader := os.fork()):
                time.sleep(60), os._exit(0)
            try:
                step.wait(30)
            finally:
                os.kill(loader, 9)
        """)
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_bad_input_is_refused_at_once(self) -> None:
        w = np.ones(2)
        cases: list[tuple[dict[str, Any], dict[str, Any], str]] = [
            ({}, {}, "no tensors"),
            ({"w": [1]}, {}, "not a tensor"),
            ({"w": np.array(["text"])}, {}, "safetensors does not have"),
            ({"w": torch.ones(2, device="meta")}, {}, "no memory"),
            ({"w": w}, {"part": (0, 2)}, "rank \\+ 1"),
            ({"w": w}, {"files": {"model.safetensors": b""}}, "made from the tensors"),
        ]
        for state, options, words in cases:
            with self.assertRaisesRegex((TypeError, ValueError), words):
                kettle.publish_tensors(state, "team/bad@1", **options)


class Updating(unittest.TestCase):
    @small_shards
    def test_a_worker_has_each_step_exactly(self) -> None:
        own = model(9)
        with contextlib.closing(kettle.updates("team/run", timeout=100)) as updates:
            for seed in range(3):
                kettle.publish_tensors(model(seed), f"team/run@{seed}", keep=1).wait()
                update = next(updates)
                update.apply(own)
                self.assertEqual(
                    (update.tag, bits(own)), (str(seed), bits(model(seed)))
                )
                own["large"][7, 7] += 1
            columns = {"large": np.zeros((1200, 8), "f4")}
            update.apply(columns, lambda name, shape: (-1, 8, 16))
            self.assertTrue((columns["large"] == model(2)["large"][:, 8:16]).all())
            kept = dict(update.tensors(framework="pt"))
        self.assertEqual(bits(kept), bits(model(2)))
        with self.assertRaisesRegex(ValueError, "has gone on"):
            update.apply(own)

    def test_a_state_dict_that_does_not_match_is_left_as_it_was(self) -> None:
        step = {"a": torch.ones(3), "b": torch.ones(3), "c": torch.full((3,), 2.0)}
        kettle.publish_tensors(step, "team/fit@1").wait()
        a = torch.zeros(3)
        cases: list[tuple[dict[str, Any], str]] = [
            ({"b": torch.zeros(4)}, "shape"),
            ({"b": torch.zeros(3).half()}, "type"),
            ({"z": torch.zeros(3)}, "lacks 1"),
            ({"c": a}, "tied"),
            ({"c": a.numpy()}, "tied"),
            ({"b": torch.zeros(1).expand(3)}, "share memory"),
        ]
        with contextlib.closing(kettle.updates("team/fit", timeout=100)) as updates:
            update = next(updates)
            for rest, words in cases:
                with self.assertRaisesRegex((ValueError, kettle.KettleError), words):
                    update.apply({"a": a, **rest})
                self.assertFalse(a.any())
            update.apply({"a": a, "b": a, "tied to a": a.numpy()})
            fused, row = np.zeros((3, 2), "f4"), np.zeros(5, "f4")
            update.apply({"a": fused[:, 0], "c": fused[::-1, 1]})
            self.assertEqual(fused.tolist(), [[1, 2]] * 3)
            for other in row[2:], row[2::-1], torch.from_numpy(row)[::2]:
                with self.assertRaisesRegex(ValueError, "shares memory"):
                    update.apply({"a": row[:3], "c": other})
        self.assertTrue(a.all())


class Naming(unittest.TestCase):
    def test_an_alias_is_pulled_followed_listed_and_removed(self) -> None:
        for i in range(3):
            kettle.publish_tensors({"w": np.full(1, i)}, f"team/pick@{i}").wait()
        self.assertIn("team/pick", kettle.names("team"))
        kettle.alias("team/pick@best", "1")
        own = {"w": np.full(1, 9)}
        with contextlib.closing(kettle.updates("team/pick@best", timeout=20)) as moves:
            for tag in "102":  # It may move back.
                kettle.alias("team/pick@best", tag)
                update = next(moves)
                update.apply(own)
                self.assertEqual((update.tag, own["w"][0]), (tag, int(tag)))
                snapshot = kettle.pull("team/pick@best")
                ref = snapshot.parent.parent / "refs/best"
                self.assertEqual({snapshot.name, ref.read_text()}, {update.version})

        kettle.alias("team/pick@best", "0")
        kettle.publish_tensors(own, "team/pick@3", keep=1).wait()
        self.assertEqual(kettle.tags("team/pick"), ["0", "3"])
        self.assertEqual(kettle.aliases("team/pick"), {"best": "0"})
        for name, tag, code in ("best", "9", 3), ("3", "0", 2), ("latest", "0", 2):
            with self.assertRaises(kettle.KettleError) as raised:
                kettle.alias(f"team/pick@{name}", tag)
            self.assertEqual(raised.exception.code, code)
        kettle.alias("team/pick@best", None)
        self.assertEqual(kettle.aliases("team/pick"), {})


unittest.main()
