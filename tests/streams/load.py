"""Stream a model, and compare each tensor with the files in a folder.

    load.py TARGET FOLDER [--rank I/N] [--layers FIRST:END] [--pause TENSORS]

With --pause it prints a line after every so many tensors, and reads one. A KettleError
becomes its exit code, and a wrong or missing tensor is exit 99.
"""

import argparse
import sys
from pathlib import Path
from typing import Any

import kettle
from safetensors.numpy import load_file

parser = argparse.ArgumentParser()
parser.add_argument("target")
parser.add_argument("folder", type=Path)
parser.add_argument("--rank", default="0/1")
parser.add_argument("--layers", default="0:1000")
parser.add_argument("--pause", type=int)
parser.add_argument("--pause-when-open", action="store_true")
parser.add_argument("--pause-in-select", action="store_true")
parser.add_argument("--peek", action="store_true", help="break off a first pass")
parser.add_argument("--again", action="store_true", help="read a file afterwards")
parser.add_argument("--timeout", type=float, default=90)
options = parser.parse_args()
rank, ranks = map(int, options.rank.split("/"))
layers = range(*map(int, options.layers.split(":")))


def select(name: str, shape: tuple[int, ...]) -> Any:
    global pause_in_select
    if pause_in_select:
        pause_in_select = False
        pause(0)
    if int(name.split(".")[0]) not in layers:
        return None
    dim = int(name.endswith("down"))
    return dim, rank * shape[dim] // ranks, (rank + 1) * shape[dim] // ranks


def pause(count: int) -> None:
    if options.pause and count % options.pause == 0:
        print(count, flush=True)
        sys.stdin.readline()


def expect(so: bool, name: str) -> None:
    if not so:
        print("wrong or missing:", name, file=sys.stderr)
        sys.exit(99)


wanted, kept = {}, []
pause_in_select = False
for path in options.folder.glob("*.safetensors"):
    for name, array in load_file(path).items():
        if choice := select(name, array.shape):
            wanted[name] = array.take(range(*choice[1:]), choice[0]).tobytes()
pause_in_select = options.pause_in_select
try:
    pause(0)
    with kettle.open(options.target, timeout=options.timeout) as release:
        if options.peek:
            next(release.tensors())
        if options.pause_when_open:
            pause(0)
        for count, (name, array) in enumerate(release.tensors(select), 1):
            expect(array.tobytes() == wanted.get(name), name)
            kept += [(name, array, wanted[name])] * (count % 5 == 0)
            del wanted[name]
            pause(count)
        if options.again:
            last = max(release.files)
            expect(release.read(last) == (options.folder / last).read_bytes(), last)
except kettle.KettleError as error:
    sys.exit(error.code)
expect(not wanted, str(list(wanted)))
for name, array, right in kept:
    expect(array.tobytes() == right, name)
