"""Fills state dicts by `load_into` and by `apply`, also at bad moments."""

import contextlib
import errno
import itertools
import os
import resource
import subprocess
import sys
import textwrap
import threading
import unittest
from collections.abc import Callable, Iterator, Mapping
from typing import Any
from unittest import mock

import kettle
import numpy as np
import torch
from kettle import _copier
from torch.testing._internal.two_tensor import TwoTensor

Load = Callable[..., None]
numbers = itertools.count()


def publish(tensors: Mapping[str, Any]) -> str:
    name = f"team/copies-{next(numbers)}"
    kettle.publish_tensors(tensors, f"{name}@1").wait()
    return name


@contextlib.contextmanager
def update_of(name: str) -> Iterator[kettle.Update]:
    with contextlib.closing(kettle.updates(name, timeout=100)) as updates:
        yield next(updates)


class Filling(unittest.TestCase):
    def ways(self, tensors: Mapping[str, Any]) -> Iterator[Load]:
        name = publish(tensors)
        with kettle.open(name, timeout=100) as release, update_of(name) as update:
            yield from (release.load_into, update.apply)

    def test_what_would_leave_wrong_weights_is_refused(self) -> None:
        ones = torch.ones(4)
        stored = {
            "a": ones,
            "b": ones * 2,
            "fp8": ones.to(torch.float8_e4m3fn),
            "int8": ones.char(),
            "none": torch.ones(0),
        }

        def wrapped() -> Any:
            return TwoTensor(torch.zeros(4), torch.zeros(4))  # type: ignore[no-untyped-call]

        def skip_a(name: str, _: object) -> Any:
            return None if name == "a" else ...

        freed, row = torch.zeros(8)[4:], np.zeros(6, "f4")
        freed.untyped_storage().resize_(0)
        own, other = torch.zeros(4), torch.zeros(4)
        cases: list[tuple[dict[str, Any], Any, str]] = [
            ({}, None, "no tensors"),
            ({"fp8": own.bfloat16()}, None, "type F8_E4M3"),
            ({"int8": own.numpy()}, None, "type I8"),
            ({"a": own.char()}, None, "type F32"),
            ({"a": own.to(torch.float8_e4m3fn)}, None, "type F32"),
            ({"int8": own.long()}, None, "type I8"),
            ({"a": wrapped(), "z": wrapped()}, None, "wraps"),
            ({"a": freed}, None, "freed"),
            ({"a": torch.zeros(1).expand(4)}, None, "share memory"),
            ({"a": row[:4], "b": row[2:]}, None, "shares memory"),
            ({"a": own, "b": own}, None, "are tied"),
            ({"none": torch.ones(0), "z": torch.ones(0)}, None, "such as z"),
            ({"a": own, "z": own, "b": other}, skip_a, "such as z"),
            ({"a": own}, skip_a, "select skips a"),
            ({"y": own, "z": other}, None, "lacks all .* such as a;.*from_pretrained"),
            ({"x.a": own, "y.b": other}, None, "lacks all"),
            ({"x.a": own, "y.a": other}, None, "lacks all"),
            ({"a": own, "x.a": other}, None, "such as x.a"),
        ]
        for load in self.ways(stored):
            for state, select, words in cases:
                errors = TypeError, ValueError, kettle.KettleError
                with self.subTest(load=load.__name__, names=list(state), words=words):
                    with self.assertRaisesRegex(errors, words) as raised:
                        load(state, select)
                    self.assertNotIn("leave", str(raised.exception))

    def test_only_load_into_casts_or_skips(self) -> None:
        name = publish({"a": torch.full((3,), 1.5), "b": torch.ones(3)})
        with kettle.open(name) as release, update_of(name) as update:
            for dtype in torch.float16, torch.bfloat16, torch.float64:
                state = {"a": torch.zeros(3, dtype=dtype), "b": torch.zeros(3)}
                release.load_into(state, lambda n, _: ... if n == "a" else None)
                self.assertEqual([t[0].item() for t in state.values()], [1.5, 0])
                with self.assertRaisesRegex(ValueError, "type F32"):
                    update.apply(state)

    def test_a_base_models_checkpoint_fills_a_model_with_a_tied_head(self) -> None:
        for load in self.ways({"wte": torch.ones(2), "h.0": torch.ones(3) * 2}):
            embedding = torch.zeros(2)
            state = {"base.wte": embedding, "base.h.0": torch.zeros(3)}
            load({**state, "head": embedding})
            self.assertEqual([t.tolist() for t in state.values()], [[1, 1], [2, 2, 2]])

    def test_a_backward_pass_notices_the_new_weights(self) -> None:
        for load in self.ways({"weight": torch.ones(512, 512)}):
            layer = torch.nn.Linear(512, 512, bias=False)
            loss = layer(torch.ones(512, requires_grad=True)).sum()
            load(layer.state_dict())
            with self.assertRaisesRegex(RuntimeError, "modified by an inplace"):
                loss.backward()

    @mock.patch("kettle._reader.STAGED", 1 << 20)
    @mock.patch("kettle._release.BLOCK", 1 << 20)
    def test_every_slice_reaches_every_layout(self) -> None:
        cube = torch.randn(6, 300, 500)
        for load in self.ways({"a": cube, "b": cube, "c": cube + 1}):
            for dim, start, stop in (0, 0, 6), (0, 1, 5), (1, 7, 290), (-1, 3, 490):
                want = cube.narrow(dim, start, stop - start)
                with torch.inference_mode():
                    frozen = torch.zeros(want.shape[::-1]).permute(2, 1, 0)
                for into in (
                    torch.zeros(want.shape),
                    frozen,
                    np.zeros(want.shape, ">f4"),
                ):
                    choice = dim, start, stop
                    load({"a": into, "b": into}, lambda *_, c=choice: c)
                    self.assertTrue((np.asarray(into) == want.numpy()).all())
                with self.assertRaisesRegex(ValueError, "are tied"):
                    load({"a": frozen, "c": frozen}, lambda *_, c=choice: c)

    def test_a_value_of_an_update_lasts_while_any_view_of_it_does(self) -> None:
        name = publish({str(n): torch.full((1 << 17,), n) for n in range(20)})
        with update_of(name) as update:
            kinds: Any = "numpy", "pt"
            for kind in kinds:
                values = update.tensors(framework=kind)
                kept = {int(n): value[9:] for n, value in values if int(n) % 3 == 0}
                self.assertTrue(all((view == n).all() for n, view in kept.items()))


class Faults(unittest.TestCase):
    def test_a_disk_error_is_raised(self) -> None:
        state = {"w": np.ones(1 << 20)}
        with update_of(publish(state)) as update:
            for fault in OSError(errno.EIO, "the disk has failed"), lambda *_: 0:
                for read in lambda: update.apply(state), lambda: list(update.tensors()):
                    with (
                        mock.patch("os.preadv", side_effect=fault),
                        self.assertRaises(kettle.KettleError) as raised,
                    ):
                        read()
                    self.assertEqual(raised.exception.code, 7)

    @mock.patch("kettle._layout.SHARD_SIZE", 1)
    def test_shards_take_no_descriptors(self) -> None:
        state = {str(n): np.ones(1) for n in range(60)}
        with update_of(publish(state)) as update:
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            self.addCleanup(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
            few = max(map(int, os.listdir("/proc/self/fd"))) + 5
            resource.setrlimit(resource.RLIMIT_NOFILE, (few, limits[1]))
            update.apply(state)
            self.assertEqual(len(dict(update.tensors())), len(state))

    def test_an_interrupt_at_any_line_leaves_no_copy_running(self) -> None:
        def interrupt(line: int) -> bool:
            """Say whether the copy has so many lines."""
            lines = itertools.count()
            entered: list[bool] = []
            left: list[bool] = []

            def job(start: int, length: int) -> None:
                if threading.current_thread() is not threading.main_thread():
                    entered.append(over.is_set())
                    over.wait(0.002)
                    left.append(over.is_set())

            def trace(frame: Any, event: str, _: object) -> Any:
                if frame.f_code.co_name in ("copying", "_stop"):
                    return None  # Python does not look for signals at a `finally`.
                if event == "line" and next(lines) == line:
                    raise KeyboardInterrupt
                return trace

            over = threading.Event()
            sys.settrace(trace)
            try:
                _copier.copying(lambda c: c.divide(6 * _copier.BLOCK, job), 2)
            except KeyboardInterrupt:
                return True
            finally:
                sys.settrace(None)
                self.assertEqual(len(entered), len(left))
                over.set()
                records.append(entered)
            return False

        records: list[list[bool]] = []
        self.assertGreater(next(n for n in itertools.count() if not interrupt(n)), 50)
        self.assertFalse(any(map(any, records)))

    def test_a_program_outlives_interrupts_forks_and_its_main_thread(self) -> None:
        name = publish({f"w{n}": np.full(2 << 20, n) for n in range(4)})
        code = textwrap.dedent("""
            import atexit, os, signal, sys, threading, kettle, numpy
            from kettle import _copier
            state = {f"w{n}": numpy.zeros(2 << 20, int) for n in range(4)}
            want = {name: numpy.full(2 << 20, int(name[1])) for name in state}
            release, updates = kettle.open(sys.argv[1]), kettle.updates(sys.argv[1])
            def copy(state):
                _copier.copy_all((state[name], want[name]) for name in state)
            ways = release.load_into, next(updates).apply, copy

            def check(moment, ways=ways):
                for load in ways:
                    own = {name: numpy.full_like(want[name], 9) for name in state}
                    load(own)
                    assert all((own[name] == want[name]).all() for name in state)
                print(moment, flush=True)

            def during(load, handler):
                # The signal comes while copies are under way.
                divide = _copier.Copier.divide
                def dividing(copier, size, job):
                    _copier.Copier.divide = divide
                    divide(copier, size, job)
                    signal.raise_signal(signal.SIGUSR1)
                signal.signal(signal.SIGUSR1, handler)
                _copier.Copier.divide = dividing
                load({name: numpy.zeros_like(want[name]) for name in state})

            parent = os.getpid()
            for load in ways:
                try:
                    during(load, signal.default_int_handler)
                except KeyboardInterrupt:
                    check("interrupt", [load])
                during(load, lambda *_: check("handler", [load]))
                try:
                    during(load, lambda *_: os.fork())
                except ValueError:
                    assert os.getpid() != parent
                if os.getpid() != parent:
                    os._exit(0)
                print("fork", os.wait()[1], flush=True)

            def fork_once(*_, pids=[]):
                if not pids:
                    pids.append(os.fork())
                return ...
            try:
                release.load_into(state, fork_once)
            except ValueError:
                os._exit(os.getpid() == parent)
            assert all((state[name] == want[name]).all() for name in state)
            print("select", os.wait()[1], flush=True)

            def late():
                threading.main_thread().join()
                check("late")
            threading.Thread(target=late).start()
            atexit.register(lambda: (check("atexit"), release.close(), updates.close()))
        """)
        command = [sys.executable, "-W", "ignore", "-c", code, name]
        said = subprocess.check_output(command, text=True, timeout=200).splitlines()
        self.assertEqual(
            said,
            ["interrupt", "handler", "fork 0"] * 3 + ["select 0", "late", "atexit"],
        )


unittest.main()
