"""Calls each function of the package. KETTLE_DATA must be a daemon's folder."""

import contextlib
import io
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import kettle


def children(pid: int) -> list[int]:
    found = []
    for status in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{pid}\n" in status.read_text(errors="replace"):
                found.append(int(status.parent.name))
    return found


def signal_descendants(number: int) -> None:
    """Signal all that this program has started, as a scheduler does."""
    family = children(os.getpid())
    for pid in family:
        family.extend(children(pid))
    for pid in family:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Calls(unittest.TestCase):
    def test_a_release_is_published_pulled_held_and_watched(self) -> None:
        source = Path("-a folder")  # No path may be taken for a flag.
        source.mkdir()
        (source / "weights").write_text("one")
        (source / "optimizer.pt").write_text("moments")
        identifier = kettle.publish(source, "team/calls@v1", exclude="*.pt")

        copy = kettle.pull(identifier, tempfile.mkdtemp(dir="."), timeout=100)
        self.assertEqual((copy / "weights").read_text(), "one")
        with kettle.hold("team/calls") as folder:
            self.assertEqual([p.name for p in folder.iterdir()], ["weights"])

        versions = kettle.watch("team/calls")
        self.assertEqual(next(versions).version, identifier[:40])
        (source / "weights").write_text("two")
        kettle.publish(source, "team/calls@v2", keep=1)
        self.assertEqual((next(versions).path / "weights").read_text(), "two")
        versions.close()

    def test_pulled_weights_are_the_callers_own(self) -> None:
        weights = kettle.pull("org/model", "own") / "model.safetensors"
        self.assertEqual(weights.stat().st_nlink, 1)
        self.assertTrue(weights.stat().st_mode & 0o200)

    def test_a_failure_has_the_commands_code_and_message(self) -> None:
        with self.assertRaisesRegex(kettle.KettleError, "no such repo") as failure:
            kettle.pull("org/typo")
        self.assertEqual(failure.exception.code, 3)
        with self.assertRaises(kettle.KettleError), kettle.hold("org/typo"):
            self.fail("it is held")
        with self.assertRaises(kettle.KettleError):
            next(kettle.watch("org/typo"))

    def test_a_failure_is_raised_although_its_status_is_lost(self) -> None:
        before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        self.addCleanup(signal.signal, signal.SIGCHLD, before)
        Path("status").write_text("one")
        self.assertTrue(kettle.publish("status", "team/status@v1"))
        Path("status").write_text("two")
        with self.assertRaisesRegex(kettle.KettleError, "for good"):
            kettle.publish("status", "team/status@v1")
        with self.assertRaises(kettle.KettleError):
            kettle.pull("org/typo")
        with self.assertRaises(kettle.KettleError), kettle.hold("org/typo"):
            self.fail("it is held")
        with self.assertRaises(kettle.KettleError):
            next(kettle.watch("org/typo"))

    def test_a_folder_outlasts_a_signal_that_the_program_handles(self) -> None:
        self.addCleanup(os.setpgid, 0, os.getpgrp())
        os.setpgid(0, 0)
        before = signal.signal(signal.SIGTERM, lambda *_: None)
        self.addCleanup(signal.signal, signal.SIGTERM, before)
        Path("step").write_text("one")
        kettle.publish("step", "team/signals@v1")
        versions = kettle.watch("team/signals")
        self.assertEqual(next(versions).tag, "v1")
        with kettle.hold("team/signals") as folder:
            os.killpg(0, signal.SIGTERM)
            Path("step").write_text("two")
            kettle.publish("step", "team/signals@v2")
            self.assertEqual(next(versions).tag, "v2")
            subprocess.run(["kettle", "ls"], check=True)  # It removes ended holds.
            self.assertEqual((folder / "step").read_text(), "one")
        versions.close()

    def test_a_folder_outlasts_a_signal_to_every_process(self) -> None:
        Path("step").write_text("one")
        kettle.publish("step", "team/everyone@v1")
        versions = kettle.watch("team/everyone")
        watched = next(versions).path
        with kettle.hold("team/everyone") as folder:
            for name in "USR1", "TERM", "HUP", "INT", "QUIT", "ABRT":
                signal_descendants(signal.Signals["SIG" + name])
            Path("step").write_text("two")
            kettle.publish("step", "team/everyone@v2")
            subprocess.run(["kettle", "ls"], check=True)  # It removes ended holds.
            self.assertEqual((folder / "step").read_text(), "one")
            self.assertEqual((watched / "step").read_text(), "one")
            self.assertEqual(next(versions).tag, "v2")
        versions.close()

    def test_a_forked_worker_may_leave_the_block(self) -> None:
        program = """
import os, kettle
with kettle.hold("org/model") as folder:
    if worker := os.fork():
        assert os.waitpid(worker, 0)[1] == 0
        assert (folder / "model.safetensors").exists()
"""
        subprocess.run([sys.executable, "-W", "ignore", "-c", program], check=True)

    def test_a_hold_that_has_ended_early_raises(self) -> None:
        with self.assertRaises(kettle.KettleError), kettle.hold("org/model"):
            for child in children(os.getpid()):
                os.kill(child, signal.SIGKILL)
                os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)

    def test_a_log_that_cannot_be_written_changes_no_outcome(self) -> None:
        log = io.StringIO()
        log.close()
        with (
            contextlib.redirect_stderr(log),
            self.assertRaisesRegex(kettle.KettleError, "no such repo"),
        ):
            kettle.pull("org/typo")


unittest.main()
