"""Reads a model's headers, and then the tensors of the given layers by ranges. Prints their size and digest."""

import hashlib
import importlib.util
import sys

import huggingface_hub as hub


def main(name: str, layers: list[str]) -> None:
    assert importlib.util.find_spec("hf_xet"), "the client must be able to use Xet"
    prefixes = tuple(f"model.layers.{layer}." for layer in layers)
    digest, size = hashlib.sha256(), 0
    for path, shard in sorted(
        hub.get_safetensors_metadata(name).files_metadata.items()
    ):
        tensors = [t for n, t in shard.tensors.items() if n.startswith(prefixes)]
        with hub.HfFileSystem().open(f"{name}/{path}", cache_type="none") as file:
            data = file.size - max(t.data_offsets[1] for t in shard.tensors.values())
            for start, end in (tensor.data_offsets for tensor in tensors):
                file.seek(data + start)
                digest.update(file.read(end - start))
                size += end - start
    print(size, digest.hexdigest())


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
