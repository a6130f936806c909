"""Loads a model through each engine's plugin, and compares it with the engine's own load.

engines.py save FOLDER, and then in a job: engines.py vllm|sglang FOLDER
"""

# mypy: ignore-errors

import os
import sys
from types import SimpleNamespace
from unittest import mock

import kettle
import torch
import transformers

NAME = "team/llama"
action, folder = sys.argv[1:]


def save():
    """Publish two steps of a small Llama, and one that lacks a layer's weights."""
    kettle._layout.SHARD_SIZE = 100_000
    config = transformers.LlamaConfig(
        vocab_size=512,
        hidden_size=128,
        intermediate_size=256,
        num_hidden_layers=2,
        num_attention_heads=2,
        num_key_value_heads=1,
    )
    for tag in "12":
        model = transformers.LlamaForCausalLM(config).bfloat16()
        model.save_pretrained(f"{folder}/{tag}")
        with open(f"{folder}/{tag}/config.json", "rb") as file:
            files = {"config.json": file.read()}
        state = model.state_dict()
        kettle.publish_tensors(state, f"{NAME}@{tag}", files=files).wait()
    del state["model.layers.1.input_layernorm.weight"]
    kettle.publish_tensors(state, f"{NAME}@short", files=files).wait()


def same(a, b):
    a, b = dict(a), dict(b)
    return a and a.keys() == b.keys() and all(torch.equal(a[n], b[n]) for n in a)


def fails(call, words):
    try:
        call()
    except ValueError as error:
        return words in str(error)
    return False


def vllm():
    from vllm import distributed
    from vllm.config import WeightTransferConfig, set_current_vllm_config
    from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory
    from vllm.engine.arg_utils import EngineArgs
    from vllm.model_executor.model_loader import get_model

    # PyPI's vLLM has no kernels for a CPU, so the model is loaded and never run. It
    # would refuse to start, and would hand its matrices to kernels that are not there.
    mock.patch("vllm.triton_utils.HAS_TRITON", True).start()
    mock.patch("torch.accelerator.empty_cache").start()
    mock.patch("vllm.model_executor.layers.utils.dispatch_cpu_unquantized_gemm").start()

    def load(model, load_format):
        config = EngineArgs(
            model=model,
            load_format=load_format,
            skip_tokenizer_init=True,
            enforce_eager=True,
            weight_transfer_config=WeightTransferConfig(backend="kettle"),
        ).create_engine_config()
        with set_current_vllm_config(config):
            if not distributed.model_parallel_is_initialized():
                store = f"file://{folder}/store"
                distributed.init_distributed_environment(1, 0, store, 0, "gloo")
                distributed.initialize_model_parallel(1, 1)
            return config, get_model(vllm_config=config)

    want = {tag: load(f"{folder}/{tag}", "auto")[1].state_dict() for tag in "12"}
    assert all(t.numel() for t in want["1"].values()) and not same(*want.values())
    for name in (
        os.environ["KETTLE_PATH"],
        NAME,
    ):  # The job holds 1, which is not latest.
        config, model = load(name, "kettle")
        assert same(model.state_dict(), want["1"]), name

    engine = WeightTransferEngineFactory.create_engine(
        config.weight_transfer_config, config, torch.device("cpu"), model
    )

    def update(target):
        with set_current_vllm_config(config):
            engine.start_weight_update()
            engine.receive_weights(engine.parse_update_info({"target": target}))
            engine.finish_weight_update()

    engine.init_transfer_engine(engine.parse_init_info({}))
    update(f"{NAME}@2")
    assert same(model.state_dict(), want["2"])
    assert fails(lambda: update(NAME), "may move")
    assert fails(lambda: update(f"{NAME}@short"), "input_layernorm")
    update(f"{NAME}@1")
    assert same(model.state_dict(), want["1"])


def sglang():
    from safetensors.torch import load_file
    from sglang.srt.configs.load_config import LoadConfig
    from sglang.srt.model_loader.loader import DefaultModelLoader
    from sglang.srt.plugins import load_plugins

    load_plugins()
    config = transformers.AutoConfig.from_pretrained(NAME)
    for name in os.environ["KETTLE_PATH"], NAME:
        model = SimpleNamespace(model_path=name, revision=None, hf_config=config)
        got = DefaultModelLoader(LoadConfig())._get_all_weights(
            model, torch.nn.Module()
        )
        assert same(got, load_file(f"{folder}/1/model.safetensors")), name


{"save": save, "vllm": vllm, "sglang": sglang}[action]()
