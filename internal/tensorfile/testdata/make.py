"""Write the samples beside this script, each with its format's own library.

make.py torch    needs torch
make.py others   needs numpy, gguf, h5py, joblib, msgpack and onnx
"""

import os
import pickle
import sys

import numpy

os.chdir(os.path.dirname(os.path.abspath(__file__)))
array = numpy.arange(1, 65, dtype="f4").reshape(2, 32)

if sys.argv[1] == "torch":
    import torch

    shared = torch.ones(300)
    state = {"a": shared, "view": shared[5:], "b": torch.ones(3).bfloat16()}
    state |= {"c": torch.ones(2, 2), "step": 7, "d": torch.ones(2).long()}
    torch.save(state, "legacy.pt", _use_new_zipfile_serialization=False)
    layer = torch.nn.Linear(3, 2).half()
    torch.save(layer.state_dict(), "layer.bin", _use_new_zipfile_serialization=False)
else:
    import gguf
    import h5py
    import joblib
    import msgpack
    import onnx

    numpy.save("array.npy", array)
    for protocol in 2, 5:
        with open(f"protocol-{protocol}.pkl", "wb") as file:
            pickle.dump({"w": array, "rate": 0.1, "n": 1 << 70}, file, protocol)
    joblib.dump({"w": array}, "joblib.pkl")
    for version in "earliest", "latest":
        with h5py.File(f"{version}.h5", "w", libver=version) as file:
            file["w"] = array
    tree = {
        "w": msgpack.ExtType(1, array.tobytes()),
        "n": [1, -200, 1 << 40, 0.5, None],
    }
    tree |= {"x" * 40: b"bytes", "many": dict.fromkeys("abcdefghijklmnopq", [0] * 17)}
    with open("flax.msgpack", "wb") as file:
        file.write(msgpack.packb(tree | {"last": msgpack.ExtType(3, b"1234")}))
    weights = [onnx.numpy_helper.from_array(array, "w")]
    model = onnx.helper.make_model(onnx.helper.make_graph([], "g", [], [], weights))
    onnx.save(model, "model.onnx")
    writer = gguf.GGUFWriter("model.gguf", "llama")
    writer.add_custom_alignment(16)
    writer.add_token_list(["a", "bc"])
    writer.add_token_scores([0.5, 0.25])
    writer.add_tensor("plain", array)
    kind = gguf.GGMLQuantizationType.Q8_0
    writer.add_tensor(
        "small", gguf.quantize(numpy.tile(array, (4, 1)), kind), raw_dtype=kind
    )
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
