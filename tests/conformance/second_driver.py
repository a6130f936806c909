"""Runs the second implementation: second_driver.py vectors FOLDER | paths | urls | manifests.

The first form checks every vector and prints the failures. The others answer a JSON array of
hexadecimal inputs on stdin with an array of strings, which are empty for rejected inputs.
"""

import hashlib
import io
import json
import sys
from pathlib import Path

from second import manifest as spec


def pattern(size, piece_length):
    content = (bytes(range(251)) * (size // 251 + 1))[:size]
    return spec.hash_stream(io.BytesIO(content), size, piece_length)


def raw(text):
    return text.encode("latin-1")


def describe(manifest):
    return {"id": manifest.identifier(), "manifest_sha256": hashlib.sha256(manifest.encode()).hexdigest()}


def file(case):
    hashed, digest = pattern(case["size"], spec.file_piece_length(case["size"]))
    return {"sha256": digest, "root": hashed.root.hex(), **describe(spec.file_manifest(hashed, digest))}


def release(case):
    files = [(raw(f["path"]), pattern(f["size"], spec.MAX_PIECE)[0]) for f in case["files"]]
    return describe(spec.release_manifest(files))


VECTORS = {
    "layouts": lambda case: {"piece_length": spec.file_piece_length(case["size"])},
    "files": file,
    "releases": release,
    "manifests": lambda case: {"id": spec.read(bytes.fromhex(case["hex"]))[0].identifier()},
    "keys": lambda case: {"key": spec.source_key(*spec.parse_key(case["key"]))},
    "url-keys": lambda case: {"key": spec.url_key(raw(case["url"]), raw(case["etag"]), case["size"])},
    "urls": lambda case: {"normal": spec.normalise_url(raw(case["url"])).decode()},
}

QUESTIONS = {
    "paths": lambda path: describe(spec.local_manifest(path))["manifest_sha256"],
    "urls": lambda url: spec.normalise_url(url).decode(),
    "manifests": lambda data: spec.read(data)[0].identifier(),
}


def attempt(function, argument, if_rejected):
    try:
        return function(argument)
    except spec.Rejected:
        return if_rejected


def check_vectors(folder):
    for path in Path(folder).glob("*.json"):
        for case in json.loads(path.read_text()):
            answer = attempt(VECTORS[path.stem], case, {"rejected": True})
            if case.get("rejected") != answer.get("rejected") or not answer.items() <= case.items():
                print(f"{path.name}: got {answer} for {case}")


if sys.argv[1] == "vectors":
    check_vectors(sys.argv[2])
else:
    json.dump([attempt(QUESTIONS[sys.argv[1]], bytes.fromhex(x), "") for x in json.load(sys.stdin)], sys.stdout)
