"""Prints vectors.txt, with the hashes that the hub's own library gives: `pip install hf_xet`."""

import hashlib
import tempfile

import hf_xet

KIB = 1 << 10
MIB = 1 << 20


def content(kind: str, size: int) -> bytes:
    """Returns bytes that repeat after as many as the kind says, or never for "random"."""
    period = size if kind == "random" else int(kind)
    block = hashlib.shake_128(f"{kind} {size}".encode()).digest(period)
    return (block * (size // max(period, 1) + 1))[:size]


def main() -> None:
    edges = [edge + step for edge in (1, 8 * KIB, 128 * KIB, 8 * MIB) for step in (-1, 0, 1)]
    cases = [("random", size) for size in [*edges, *range(100 * KIB, 1500 * KIB, 61 * KIB), 100 * MIB]]
    cases += [(kind, size) for kind in ("1", "8191", "8192", "50000") for size in (256 * KIB, 9 * 128 * KIB, 17 * MIB + 5)]
    for kind, size in cases:
        with tempfile.NamedTemporaryFile() as file:
            file.write(content(kind, size))
            file.flush()
            print(kind, size, hf_xet.hash_files([file.name])[0].hash)


if __name__ == "__main__":
    main()
