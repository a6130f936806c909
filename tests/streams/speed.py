"""Time loads of a model from a peer on loopback, beside other ways to load it.

    speed.py [--layers 8] [--runs 3] [--disk DIR] [--s3-server PROGRAM] WAY...

"Loaded" means that every tensor has been copied into parameters that exist already.
Each run has a new daemon with an empty store, and every byte is compared afterwards.
kettle and kettle-lab must be on PATH. The model and its holder use /dev/shm.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from importlib import import_module
from pathlib import Path
from typing import Any

import kettle
import numpy
import torch
from safetensors.torch import load_file, save_file

MODEL, HUB, S3 = "org/model", "127.74.0.1:18080", "127.74.0.1:19000"
HIDDEN, INNER, KEYS, WORDS = 4096, 14336, 1024, 32000
LAYER = {
    "self_attn.q_proj": (HIDDEN, HIDDEN),
    "self_attn.k_proj": (KEYS, HIDDEN),
    "self_attn.v_proj": (KEYS, HIDDEN),
    "self_attn.o_proj": (HIDDEN, HIDDEN),
    "mlp.gate_proj": (INNER, HIDDEN),
    "mlp.up_proj": (INNER, HIDDEN),
    "mlp.down_proj": (HIDDEN, INNER),
    "input_layernorm": (HIDDEN,),
}
Tensors = dict[str, torch.Tensor]


def make_model(folder: Path, layers: int, shard_bytes: int) -> Tensors:
    """Save random bits in the shapes of Llama 8B, and return them as mapped files."""
    shapes = {"embed_tokens": (WORDS, HIDDEN), "lm_head": (WORDS, HIDDEN)} | {
        f"layers.{n}.{name}": shape
        for n in range(layers)
        for name, shape in LAYER.items()
    }
    bits = numpy.random.SFC64()
    shard: Tensors = {}
    truth: Tensors = {}
    for count, (name, shape) in enumerate(shapes.items(), 1):
        words = bits.random_raw(int(numpy.prod(shape)) // 4)
        shard[name] = torch.from_numpy(words).view(torch.bfloat16).view(shape)
        if count == len(shapes) or sum(t.nbytes for t in shard.values()) > shard_bytes:
            save_file(shard, path := folder / f"model-{count:05}.safetensors")
            truth |= load_file(path)
            shard = {}
    return truth


@contextmanager
def started(*command: str | Path) -> Iterator[int]:
    quiet = subprocess.DEVNULL
    with subprocess.Popen(command, stdout=quiet, stderr=quiet) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


@contextmanager
def daemon(data: Path, number: int, key: Path, *flags: str) -> Iterator[int]:
    """Run a node, and make it the one that commands use."""
    os.environ["KETTLE_DATA"] = str(data)
    ip = f"127.74.1.{number}"
    with started(
        *("kettle", "serve", "--site=a", f"--listen={ip}:7420", f"--key-file={key}"),
        *("--join=127.74.1.1:7420", f"--hub=http://{HUB}", f"--endpoint={ip}:7480"),
        *(f"--pprof={ip}:6060", *flags),
    ) as pid:
        while status().get("members", 0) < min(number, 2):
            time.sleep(0.1)
        yield pid


def status() -> Any:
    done = subprocess.run(
        ["kettle", "status", "--json"], capture_output=True, check=False
    )
    return json.loads(done.stdout) if done.returncode == 0 else {}


def cpu_seconds(daemons: list[int]) -> list[float]:
    """Return what each daemon has used, and then this program with its commands."""
    fields = [
        Path(f"/proc/{p}/stat").read_text().split(")")[1].split() for p in daemons
    ]
    own = resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN
    used = [(int(f[11]) + int(f[12])) / os.sysconf("SC_CLK_TCK") for f in fields]
    return [*used, sum(sum(resource.getrusage(who)[:2]) for who in own)]


def stream(into: Tensors, _: Path) -> None:
    with kettle.open(MODEL) as release:
        release.load_into(into)


def tensors(into: Tensors, _: Path) -> None:
    with kettle.open(MODEL) as release:
        for name, tensor in release.tensors(framework="pt"):
            into[name].copy_(tensor)
            del tensor


def pull(into: Tensors, data: Path) -> None:
    command = ["kettle", "pull", "--quiet", MODEL, "--to", str(data / "to")]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    for path in sorted((data / "to").glob("*.safetensors")):
        for name, tensor in load_file(path).items():
            into[name].copy_(tensor)


def runai(into: Tensors, data: Path) -> None:
    shards = sorted(os.listdir(data.parent / "bucket"))
    with import_module("runai_model_streamer").SafetensorsStreamer() as streamer:
        streamer.stream_files([f"s3://bucket/{shard}" for shard in shards])
        for name, tensor in streamer.get_tensors():
            into[name].copy_(tensor)


WAYS: dict[str, Callable[[Tensors, Path], None]] = {
    "stream": stream,
    "tensors": tensors,
    "stored": stream,
    "again": stream,
    "pull": pull,
    "runai": runai,
}
"""Before "stored" the model is pulled, and before "again" it is streamed once."""


def start_s3(stack: ExitStack, program: str, shared: Path) -> int:
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://{S3}",
        AWS_ACCESS_KEY_ID="root",
        AWS_SECRET_ACCESS_KEY="a-secret-for-a-benchmark",
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
        RUNAI_STREAMER_S3_USE_VIRTUAL_ADDRESSING="0",
    )
    secret = os.environ["AWS_SECRET_ACCESS_KEY"]
    for path in (
        shared / "bucket"
    ).iterdir():  # The server keeps an object's ETag here.
        os.setxattr(path, "user.etag", b'"' + os.urandom(16).hex().encode() + b'"')
    options = ["--port", S3, "--access", "root", "--secret", secret, "--keep-alive"]
    return stack.enter_context(started(program, *options, "--quiet", "posix", shared))


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("ways", nargs="+", choices=WAYS)
    parser.add_argument("--layers", type=int, default=8)
    parser.add_argument("--shard", type=float, default=0.4, help="least GB of a shard")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--threads", type=int, default=4, help="for torch's copies")
    parser.add_argument("--device", default="cpu", help="for the parameters")
    parser.add_argument("--disk", default="/var/tmp", help="for the reader's store")
    parser.add_argument("--s3-server", help="versitygw, for runai")
    parser.add_argument("--flag", action="append", default=[], help="for the reader")
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    with ExitStack() as stack:
        shared, disk = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in ("/dev/shm", options.disk)
        )
        (model := shared / "bucket").mkdir()
        (disk / "bucket").symlink_to(model)
        truth = make_model(model, options.layers, int(options.shard * 1e9))
        into = {n: torch.empty_like(t, device=options.device) for n, t in truth.items()}
        size = sum(tensor.nbytes for tensor in truth.values())
        (key := shared / "key").write_bytes(
            subprocess.check_output(["kettle", "keygen"])
        )
        hub = "kettle-lab", "hub", f"--site=a={HUB}", f"--folder={MODEL}={model}"
        stack.enter_context(started(*hub))
        holder = stack.enter_context(daemon(shared / "holder", 1, key))
        subprocess.run(["kettle", "path", MODEL], check=True, capture_output=True)
        server = options.s3_server and start_s3(stack, options.s3_server, shared)
        print(f"{size / 1e9:.2f} GB, {len(os.sched_getaffinity(0))} cores")
        for number, way in enumerate(options.ways * options.runs, 2):
            with daemon(disk / "reader", number, key, *options.flag) as reader:
                if way in ("stored", "again"):
                    (pull if way == "stored" else stream)(into, disk / "reader")
                for tensor in into.values():
                    tensor.zero_()
                time.sleep(0.3)  # Torch's threads spin for 0.2 s.
                daemons = [server if way == "runai" else holder, reader]
                before, began = cpu_seconds(daemons), time.perf_counter()
                WAYS[way](into, disk / "reader")
                took, after = time.perf_counter() - began, cpu_seconds(daemons)
            shutil.rmtree(disk / "reader")
            for name, tensor in truth.items():
                if (
                    not into[name]
                    .cpu()
                    .view(torch.int64)
                    .equal(tensor.view(torch.int64))
                ):
                    sys.exit(f"{way}: {name} is wrong")
            used = [(b - a) / (size / 2**30) for a, b in zip(before, after)]
            print(
                f"{way:8}{took:6.2f} s {size / took / 1e9:6.2f} GB/s; CPU s/GiB: "
                "source {:.2f}, daemon {:.2f}, program {:.2f}".format(*used),
                flush=True,
            )


if __name__ == "__main__":
    main()
