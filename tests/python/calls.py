"""Calls each function of the package. KETTLE_DATA must be a daemon's folder."""

import tempfile
import unittest
from pathlib import Path

import kettle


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

    def test_a_failure_has_the_commands_code_and_message(self) -> None:
        with self.assertRaisesRegex(kettle.KettleError, "no such repo") as failure:
            kettle.pull("org/typo")
        self.assertEqual(failure.exception.code, 3)
        with self.assertRaises(kettle.KettleError), kettle.hold("org/typo"):
            self.fail("it is held")
        with self.assertRaises(kettle.KettleError):
            next(kettle.watch("org/typo"))


unittest.main()
