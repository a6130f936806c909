"""Follows names on a machine whose quota is 5 MiB. The argument is another's data."""

import contextlib
import io
import os
import subprocess
import sys
import time
import unittest
from pathlib import Path

import kettle

TRAINER = sys.argv.pop(1)


def on_trainer(*arguments: str) -> None:
    subprocess.run(["kettle", *arguments, "--data", TRAINER], check=True)


def publish(name: str, size: int = 100) -> None:
    Path("weights").write_bytes(os.urandom(size))
    on_trainer("publish", "weights", name, "--keep=2")


def await_holds(name: str, count: int, tag: str) -> None:
    """Wait until so many versions of a name are held, and a tag is among them."""
    while True:
        lines = subprocess.check_output(["kettle", "ls"], text=True).splitlines()
        held = [line for line in lines if name in line and "held" in line]
        if len(held) == count and tag in "".join(held):
            return
        time.sleep(0.1)


class Watch(unittest.TestCase):
    def test_a_busy_loop_skips_to_the_newest_step(self) -> None:
        publish("team/busy@step-1")
        with contextlib.closing(kettle.watch("team/busy", skip=True)) as steps:
            self.assertEqual(next(steps).tag, "step-1")
            for number in 2, 3, 4:
                publish(f"team/busy@step-{number}")
                await_holds("team/busy", 2, f"step-{number}")
            self.assertEqual(next(steps).tag, "step-4")

    def test_a_busy_loop_gets_no_step_that_was_unpublished(self) -> None:
        publish("team/bad@step-1")
        with contextlib.closing(kettle.watch("team/bad")) as steps:
            self.assertEqual(next(steps).tag, "step-1")
            publish("team/bad@step-2")
            await_holds("team/bad", 2, "step-2")
            on_trainer("unpublish", "team/bad@step-2")
            await_holds("team/bad", 1, "step-1")
            publish("team/bad@step-3")
            self.assertEqual(next(steps).tag, "step-3")

    def test_a_loop_without_room_for_the_next_step_is_told(self) -> None:
        publish("team/tight@step-1", 3 << 20)
        steps = kettle.watch("team/tight")
        next(steps)
        publish("team/tight@step-2", 3 << 20)
        with self.assertRaises(kettle.KettleError) as failure:
            next(steps)
        self.assertEqual(failure.exception.code, 6)

    def test_room_for_two_steps_is_enough(self) -> None:
        publish("team/two@step-1", 2 << 20)
        with contextlib.closing(kettle.watch("team/two")) as steps:
            next(steps)
            for number in 2, 3:
                publish(f"team/two@step-{number}", 2 << 20)
            self.assertEqual([next(steps).tag, next(steps).tag], ["step-2", "step-3"])

    def test_a_wait_times_out(self) -> None:
        with self.assertRaises(kettle.KettleError) as failure:
            next(kettle.watch("team/never", timeout=0.5))
        self.assertEqual(failure.exception.code, 5)

    def test_leaving_the_loop_is_silent(self) -> None:
        publish("team/once@step-1")
        with contextlib.redirect_stderr(io.StringIO()) as log:
            for _ in kettle.watch("team/once"):
                break
        self.assertNotIn("kettle:", log.getvalue())


unittest.main()
