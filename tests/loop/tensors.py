"""Time steps from a trainer's tensors into a worker's, on three daemons of one machine.

tensors.py files|memory|gloo GIB FOLDER

`files` is save_file, publish, watch and load_file. `memory` is publish_tensors and
updates. `gloo` is a broadcast, which stores and verifies nothing. Each step changes 2%
of the weights, and the worker's bits are compared with the trainer's afterwards.
"""

import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import kettle
import torch
import torch.distributed as dist
from safetensors.torch import load_file, save_file

NAME, STEPS, WARM_UP = "team/policy", 6, 2
SHAPES = [(4096, 4096), (1024, 4096), (4096,), (3072, 4096)]
"""One layer, of about 64 MiB."""

mode, gib, folder, *is_worker = sys.argv[1:]
state = {
    f"layers.{layer}.{i}": torch.zeros(shape, dtype=torch.bfloat16)
    for layer in range(int(float(gib) * 16))
    for i, shape in enumerate(SHAPES)
}


def checksum() -> int:
    return sum(zlib.crc32(t.view(torch.uint8).numpy().data) for t in state.values())


def broadcast() -> None:
    for work in [dist.broadcast(t, 0, async_op=True) for t in state.values()]:
        work.wait()


def receive() -> Iterator[None]:
    """Yield whenever the state has a new step."""
    if mode == "memory":
        for update in kettle.updates(NAME):
            update.apply(state)
            yield
    elif mode == "files":
        for version in kettle.watch(NAME):
            for path in version.path.iterdir():
                for name, tensor in load_file(path).items():
                    state[name].copy_(tensor)
            yield
    else:
        dist.init_process_group("gloo", f"file://{folder}/gloo", rank=1, world_size=2)
        for _ in range(STEPS):
            broadcast()
            yield


def send(number: int, scratch: Path) -> tuple[float, float]:
    """Return when the trainer could go on, and when the step was published."""
    name = f"{NAME}@step-{number}"
    if mode == "memory":
        step = kettle.publish_tensors(state, name, keep=2)
        resumed = time.monotonic()
        step.wait()
    elif mode == "files":
        (saved := scratch / "step").mkdir()
        items = [*state.items()]
        for at in range(0, len(items), 8):  # These shards are as small as the others.
            save_file(dict(items[at : at + 8]), saved / f"{at}.safetensors")
        resumed = time.monotonic()
        kettle.publish(saved, name, keep=2)
    else:
        broadcast()
        resumed = time.monotonic()
    return resumed, time.monotonic()


def start(stack: contextlib.ExitStack, *command: str) -> "subprocess.Popen[str]":
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def start_site(stack: contextlib.ExitStack, scratch: Path) -> None:
    """Start the worker's daemon, the second keeper's, and then the trainer's."""
    key, network = scratch / "key", f"127.{random.randint(1, 254)}.7"
    key.write_bytes(subprocess.check_output(["kettle", "keygen"]))
    key.chmod(0o600)
    for i in 3, 2, 1:
        os.environ["KETTLE_DATA"] = str(scratch / str(i))
        flags = f"--listen {network}.{i}:7400 --endpoint {network}.{i}:7480 --site a"
        flags += f" --join {network}.1:7400 --hub http://127.0.0.1:1 --namespace team"
        flags += f" --key-file {key} --spot={i == 3}"
        start(stack, "kettle", "serve", *flags.split())
    time.sleep(2)
    subprocess.run(["kettle", "init"], check=True)


def train() -> None:
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))
        os.environ.update(KETTLE_CONFIG=os.devnull, GLOO_SOCKET_IFNAME="lo")
        if mode != "gloo":
            start_site(stack, scratch)
        worker = start(stack, sys.executable, __file__, mode, gib, str(scratch), "w")
        assert worker.stdout
        if mode == "gloo":
            store = f"file://{scratch}/gloo"
            dist.init_process_group("gloo", store, rank=0, world_size=2)
        noise = torch.randn(1 << 25).mul(0.02).bfloat16()
        for tensor in state.values():
            at = random.randrange(1 << 24)
            tensor.view(-1).copy_(noise[at : at + tensor.numel()])
        for number in range(STEPS):
            for tensor in state.values():
                bits = tensor.view(torch.int16).view(-1)
                bits[torch.randint(len(bits), (len(bits) // 50,))] += 1
            began = time.monotonic()
            resumed, published = send(number, scratch)
            arrived, theirs = worker.stdout.readline().split()
            assert int(theirs) == checksum(), "the worker has other bits"
            shutil.rmtree(scratch / "step", ignore_errors=True)
            print(
                f"{mode} step {number}: paused {resumed - began:.3f} s, published after "
                f"{published - began:.2f}, loaded after {float(arrived) - began:.2f}",
                "(warming up)" * (number < WARM_UP),
            )


if is_worker:
    os.environ["KETTLE_DATA"] = f"{folder}/3"
    for _ in receive():
        print(time.monotonic(), checksum(), flush=True)
else:
    train()
