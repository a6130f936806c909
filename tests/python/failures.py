"""Publishes at awkward moments, in small programs. KETTLE_DATA is a daemon's folder."""

import os
import select
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import kettle
import numpy as np

PATIENCE = 50
START = """
import atexit, concurrent.futures, contextlib, ctypes, io, multiprocessing, os
import signal, subprocess, sys, threading, time
import kettle, numpy
name, state = sys.argv[1], {"w": numpy.ones(9)}
fork = multiprocessing.get_context("fork")
def fails(): return kettle.publish_tensors(state, "unlisted/name@1")
def works(): return kettle.publish_tensors(state, name + "@1")
def awaited(): fails().wait()
def caught():
    try: awaited()
    except kettle.KettleError: pass
def late(work): threading.main_thread().join(), work()
def worker(work):
    process = fork.Process(target=work)
    process.start(), process.join(), sys.exit(process.exitcode)
"""

checks: list[Callable[[], None]] = []
check = checks.append


@contextmanager
def program(name: str, code: str) -> Iterator["subprocess.Popen[str]"]:
    """Run a program, and end it and its children with the block."""
    command = [sys.executable, "-c", START + textwrap.dedent(code), f"team/{name}"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, start_new_session=True
    ) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def ends(status: int, tags: str, code: str) -> None:
    """Add the check that a program has an exit status, and leaves some tags."""
    name = f"program-{len(checks)}"

    def run() -> None:
        with program(name, code) as process:
            assert process.wait(PATIENCE) == status, (process.returncode, code)
        assert not tags or kettle.tags(f"team/{name}") == tags.split(), code

    check(run)


ends(2, "", "worker(fails)")
ends(0, "1", "worker(works)")
ends(0, "", "worker(caught)")
ends(2, "", "fails()._await(); os._exit(0)")
ends(1, "", "concurrent.futures.ProcessPoolExecutor(1, fork).submit(fails).result()")
ends(2, "", "threading.Thread(target=late, args=[fails]).start()")
ends(2, "", "threading.Thread(target=late, args=[awaited]).start()")
ends(0, "1", "threading.Thread(target=late, args=[works]).start()")
ends(2, "", "atexit.register(fails)")
ends(0, "", "atexit.register(caught)")
ends(0, "1", "atexit.register(works)")
ends(3, "", "atexit.register(kettle.publish, '/no/such/folder', name + '@1')")

POOL = """
    def part(number, name=name, wait=False):
        own = {f"w{number}": state["w"]}
        step = kettle.publish_tensors(own, name + "@1", part=(number, 2))
        with contextlib.suppress(kettle.KettleError):
            wait and step.wait()
    def both(*manner): part(1, *manner), part(2, *manner)
    def in_pool(*tasks):
        with concurrent.futures.ProcessPoolExecutor(1, fork) as pool:
            for task in tasks: pool.submit(*task).result()
    def daemonic(*task):
        process = fork.Process(target=task[0], args=task[1:], daemon=True)
        process.start(), process.join()
    %s
"""
ends(0, "1", POOL % "in_pool([part, 1], [part, 2])")
ends(0, "1", POOL % "daemonic(both)")
ends(2, "", POOL % "in_pool([both, 'unlisted/name'])")
ends(0, "", POOL % "in_pool([both, 'unlisted/name', True])")
ends(1, "", POOL % "pool = fork.Pool(1); pool.apply(part, [1]); pool.terminate()")

INTERRUPTED = """
    def last(*_):
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        kettle.publish_tensors(state, name + "@last", keep=1).wait()
    signal.signal(signal.SIGUSR1, last)
    def interrupt(owner, attribute):
        plain = getattr(owner, attribute)
        def interrupted(*arguments, **options):
            if threading.current_thread() is threading.main_thread():
                signal.raise_signal(signal.SIGUSR1)
            return plain(*arguments, **options)
        setattr(owner, attribute, interrupted)
    interrupt(%s)
    %s
"""
STEP = "kettle.publish_tensors(state, name + '@1', keep=1).wait()"
ends(0, "last 1", INTERRUPTED % ("kettle._snapshot.Snapshot, 'fill'", STEP))
ends(0, "last", INTERRUPTED % ("threading.Thread, 'start'", STEP))
ends(0, "last", INTERRUPTED % ("subprocess, 'Popen'", "kettle.names('team')"))

LOGGING = """
    class Log(io.RawIOBase):  # The signal comes while its buffer is locked.
        def writable(self): return True
        def write(self, data):
            if bytes(data) == b"loss":
                signal.raise_signal(signal.SIGUSR1)
            return len(data)
    signal.signal(signal.SIGUSR1, lambda *_: %s)
    sys.stderr = io.TextIOWrapper(io.BufferedWriter(Log()))
    print("loss", end="", file=sys.stderr, flush=True)
"""
ends(0, "1", LOGGING % "works().wait()")
ends(0, "", LOGGING % "(os.environ.update(PATH='/absent'), caught())")


def killed(name: str, publish: str, forks: str) -> None:
    """Kill a program whose publish waits for a daemon, once it has forked."""
    code = f"""
        os.environ["KETTLE_DATA"] = os.environ["KETTLE_DATA"] + "-absent"
        started, plain = concurrent.futures.Future(), subprocess.Popen
        def note(*arguments, **options):
            started.set_result(plain(*arguments, **options))
            return started.result()
        def stay(*_):  # It stands for the reader of what the command says.
            began.set(), time.sleep(1000)
        subprocess.Popen, kettle._command.Command._pass_on = note, stay
        began = threading.Event()
        threading.Thread(target=lambda: {publish}).start()
        began.wait(), started.result().stderr.readline()
        if not {forks}:
            ctypes.CDLL(None).pause()
        print(started.result().pid, flush=True)
    """
    with program(name, code) as trainer:
        assert trainer.stdout
        command, deadline = trainer.stdout.readline(), time.monotonic() + PATIENCE
        trainer.kill()
        with suppress(FileNotFoundError, ProcessLookupError):
            while Path("/proc", str(int(command)), "cmdline").read_bytes():
                assert time.monotonic() < deadline, (publish, forks)
                time.sleep(0.01)


FOLDER = f"kettle.publish({__file__!r}, name + '@1')"
check(lambda: killed("killed", "works()", "os.fork()"))
check(lambda: killed("killed", "works()", "ctypes.PyDLL(None).fork()"))
check(lambda: killed("killed", FOLDER, "os.fork()"))


def fails_with(step: kettle.Step, words: str) -> None:
    try:
        step.wait(PATIENCE)
    except kettle.KettleError as error:
        assert error.code == 2 and words in error.message, error
    else:
        raise AssertionError(f"{step.name} is published")


@check
def ranks_that_make_no_model_all_fail() -> None:
    for divide, names, words in (True, "ab", "differ"), (False, "aa", "both have"):
        steps = [
            kettle.publish_tensors(
                {name: np.ones(0)}, "team/ranks@1", part=(i, 2), divide=divide
            )
            for i, name in enumerate(names, 1)
        ]
        for step in steps:
            fails_with(step, words)


RANK = """
    rank, raised = %d, []
    for number in range(1, 6):
        own = {f"w{rank}": [] if (rank, number) == (2, 2) else state["w"]}
        tag = "bad tag" if number == 1 else number
        try:
            step = kettle.publish_tensors(own, f"{name}@{tag}", part=(rank, 2))
        except (kettle.KettleError, TypeError) as error:
            raised.append(f"{number}:{type(error).__name__}")
        if rank == 1:  # It knows of each failure sooner than the other.
            step._await()
    step.wait()
    print(*raised)
"""


@check
def a_failed_step_hangs_no_rank() -> None:
    with program("loop", RANK % 1) as first, program("loop", RANK % 2) as second:
        said = [rank.communicate(None, PATIENCE)[0].split() for rank in (first, second)]
    assert said[0] == ["3:KettleError", "4:KettleError"], said
    assert said[1] == ["2:TypeError", "3:KettleError"], said
    assert kettle.tags("team/loop") == ["3", "4", "5"]


@check
def a_rank_whose_folder_is_refused_ends_the_others() -> None:
    code = """
        try:
            kettle.publish(%r, name + "@1", part=(%d, 2))
        except kettle.KettleError as error:
            print(error.code, flush=True), time.sleep(1000)
    """
    with (
        program("folders", code % (__file__, 1)) as sound,
        program("folders", code % ("/no/such/folder", 2)) as refused,
    ):
        for rank, said in (refused, "3\n"), (sound, "5\n"):
            assert rank.stdout and select.select([rank.stdout], [], [], PATIENCE)[0]
            assert rank.stdout.readline() == said


@check
def a_command_that_cannot_write_is_ended() -> None:
    with tempfile.TemporaryDirectory() as folder:
        stubborn = Path(folder, "kettle")
        stubborn.write_text("#!/bin/sh\ntrap '' TERM; echo; head -c 1000000 /dev/zero")
        stubborn.chmod(0o700)
        code = f"""
            os.environ["PATH"] = {folder!r} + ":" + os.environ["PATH"]
            with kettle._command.running() as command:
                os.read(command.stdout.fileno(), 1)
        """
        with program("stubborn", code) as process:
            assert process.wait(PATIENCE) == 0


with ThreadPoolExecutor(4) as pool:
    for outcome in [pool.submit(run) for run in reversed(checks)]:
        outcome.result()
