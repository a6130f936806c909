"""Loads models through each engine's plugin, and compares with the engine's own loads.

engines.py save FOLDER, and then in a job: engines.py ACTION FOLDER
"""

# mypy: ignore-errors

import json
import os
import re
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import kettle
import torch
import transformers
from safetensors.torch import load_file, save_file

NAME = "team/llama"
SMALL = {
    "vocab_size": 500,
    "hidden_size": 128,
    "intermediate_size": 256,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
}
MATRICES = "self_attn.qkv_proj", "self_attn.o_proj", "mlp.gate_up_proj", "mlp.down_proj"
LACKS = {
    "no-norm": ("1.input_layernorm", {"model.layers.1.input_layernorm.weight"}),
    "no-down": ("1.mlp.down_proj", {"model.layers.1.mlp.down_proj.weight"}),
    "no-k": ("1.self_attn.k_proj", {"model.layers.1.self_attn.qkv_proj.weight.k"}),
    "no-v": ("1.self_attn.v_proj", {"model.layers.1.self_attn.qkv_proj.weight.v"}),
    "no-head": ("lm_head", {"lm_head.weight"}),
    "no-matrices": (
        "proj",
        {f"model.layers.{n}.{matrix}.weight" for n in (0, 1) for matrix in MATRICES},
    ),
}
"""Steps of the Llama, the tensors that each lacks, and vLLM's names for those."""
EXPERTS_LACK = {
    "no-gate": (r"\.w1\.", "layers.0.block_sparse_moe.experts.*.w1"),
    "no-down": (r"\.w2\.", "routed_experts.w2_weight"),
    "no-up": (r"\.w3\.", "layers.0.block_sparse_moe.experts.*.w3"),
    "no-last-up": (r"layers\.1\..*\.w3\.", "layers.1.block_sparse_moe.experts.*.w3"),
}
"""Steps of the Mixtral, the projection that every expert lacks, and the error's words."""
action, folder = sys.argv[1], Path(sys.argv[2])


def save():
    def saved(name, config):
        model = transformers.AutoModelForCausalLM.from_config(config).bfloat16()
        model.save_pretrained(folder / name)
        return model.state_dict()

    def publish(state, name, like):
        files = {"config.json": (folder / like / "config.json").read_bytes()}
        kettle.publish_tensors(state, name, files=files).wait()

    kettle._layout.SHARD_SIZE = 100_000
    for tag in "12":
        state = saved(tag, transformers.LlamaConfig(**SMALL))
        publish(state, f"{NAME}@{tag}", tag)
    for tag, (lack, _) in LACKS.items():
        publish({n: state[n] for n in state if lack not in n}, f"{NAME}@{tag}", "2")
    tied = transformers.LlamaConfig(**SMALL, tie_word_embeddings=True)
    for tag in "tied-1", "tied-2":
        saved(tag, tied)
        kettle.publish(folder / tag, f"team/tied@{tag}")

    # Its configuration wrongly calls the head tied, and leaves the type to the files.
    saved("headed", transformers.LlamaConfig(**SMALL))
    config = json.loads((path := folder / "headed/config.json").read_text())
    path.write_text(json.dumps({**config, "tie_word_embeddings": True, "dtype": None}))
    kettle.publish(folder / "headed", "team/headed@1")

    # vLLM prefers Mistral's form, which here is a smaller model.
    saved("mistral", transformers.MistralConfig(**SMALL))
    params = {"dim": 64, "n_layers": 1, "head_dim": 64, "hidden_dim": 64, "n_heads": 1}
    params |= {"n_kv_heads": 1, "norm_eps": 1e-5, "vocab_size": 64}
    params |= {"max_position_embeddings": 64}
    (folder / "mistral/params.json").write_text(json.dumps(params))
    matrices = [f"layers.0.attention.w{letter}" for letter in "qkvo"]
    matrices += [f"layers.0.feed_forward.w{number}" for number in "123"]
    norms = "norm", "layers.0.attention_norm", "layers.0.ffn_norm"
    shapes = dict.fromkeys([*matrices, "tok_embeddings", "output"], (64, 64))
    shapes |= dict.fromkeys(norms, (64,))
    own = {f"{name}.weight": torch.randn(s).bfloat16() for name, s in shapes.items()}
    save_file(own, folder / "mistral/consolidated.safetensors")
    kettle.publish(folder / "mistral", "team/mistral@1")

    state = saved("experts", transformers.MixtralConfig(**SMALL, num_local_experts=2))
    kettle.publish(folder / "experts", "team/experts@files")
    publish(state, "team/experts@state", "experts")
    state = load_file(folder / "experts/model.safetensors")
    short = {n: state[n] for n in state if "experts.1." not in n}
    publish(short, "team/experts@short", "experts")
    for tag, (lack, _) in EXPERTS_LACK.items():
        short = {n: state[n] for n in state if not re.search(lack, n)}
        publish(short, f"team/experts@{tag}", "experts")


def same(a, b):
    a, b = dict(a), dict(b)

    def equal(name):
        return a[name].dtype == b[name].dtype and torch.equal(a[name], b[name])

    return a and a.keys() == b.keys() and all(map(equal, a))


def fails(words, call, *arguments):
    try:
        call(*arguments)
    except (ValueError, RuntimeError) as error:
        assert words in str(error), error
        return str(error)
    raise AssertionError(f"{arguments} gives no error about {words}")


def start_vllm():
    """Return a function that has vLLM build a model, and gives its settings too."""
    from vllm import distributed
    from vllm.config import WeightTransferConfig, set_current_vllm_config
    from vllm.engine.arg_utils import EngineArgs
    from vllm.model_executor.model_loader import get_model

    # PyPI's vLLM has no kernels for a CPU, so the model is loaded and never run. It
    # would refuse to start, and would hand its matrices to kernels that are not there.
    mock.patch("vllm.triton_utils.HAS_TRITON", True).start()
    mock.patch("torch.accelerator.empty_cache").start()
    mock.patch("vllm.model_executor.layers.utils.dispatch_cpu_unquantized_gemm").start()
    experts = "vllm.model_executor.layers.fused_moe.unquantized_fused_moe_method"
    method = f"{experts}.UnquantizedFusedMoEMethod.process_weights_after_loading"
    mock.patch(method).start()

    def load(model, load_format):
        config = EngineArgs(
            model=str(model),
            load_format=load_format,
            skip_tokenizer_init=True,
            enforce_eager=True,
            weight_transfer_config=WeightTransferConfig(backend="kettle"),
        ).create_engine_config()
        with set_current_vllm_config(config):
            if not distributed.model_parallel_is_initialized():
                store = f"file://{tempfile.mkdtemp(dir=folder)}/store"
                distributed.init_distributed_environment(1, 0, store, 0, "gloo")
                distributed.initialize_model_parallel(1, 1)
            return config, get_model(vllm_config=config)

    return load


def vllm_reads(model, load_format="kettle", revision=None, settings=None, **source):
    from vllm.config.load import LoadConfig
    from vllm.model_executor.model_loader import get_model_loader
    from vllm.plugins import load_general_plugins

    load_general_plugins()
    loader = get_model_loader(LoadConfig(load_format=load_format, **settings or {}))
    return list(loader._get_weights_iterator(loader.Source(model, revision, **source)))


def sglang_reads(model, checksum=None, subfolder=None, **source):
    from sglang.srt.configs.load_config import LoadConfig
    from sglang.srt.model_loader import loader
    from sglang.srt.plugins import load_plugins

    load_plugins()
    server = SimpleNamespace(  # No server is running, to have these.
        weight_loader_disable_mmap=False,
        weight_loader_prefetch_checkpoints=False,
        weight_loader_prefetch_num_threads=1,
        weight_loader_drop_cache_after_load=False,
        model_checksum=checksum,
    )
    config = transformers.PretrainedConfig(  # It reads mtp.safetensors too.
        architectures=["Glm4MoeForCausalLMNextN"], num_nextn_predict_layers=1
    )
    settings = SimpleNamespace(
        model_path=model, revision=None, quantization=None, hf_config=config
    )
    with mock.patch.multiple(
        loader,
        get_model=lambda: server,
        get_server_args=lambda: server,
        get_parallel=lambda: SimpleNamespace(tp_size=1, tp_rank=0),
    ):
        default = loader.DefaultModelLoader(LoadConfig())
        return list(default._get_all_weights(settings, SimpleNamespace(**source)))


def vllm():
    load = start_vllm()
    # The job holds the first step of the Llama, which is not its latest.
    names = {"1": NAME, "headed": "team/headed", "mistral": "team/mistral"}
    for number, (files, name) in enumerate(names.items(), 1):
        want = load(folder / files, "auto")[1].state_dict()
        assert all(tensor.numel() for tensor in want.values())
        for model in os.environ[f"KETTLE_PATH_{number}"], name:
            assert same(load(model, "kettle")[1].state_dict(), want), model
    torchao = {"safetensors_load_strategy": "torchao"}
    fails("torchao", vllm_reads, NAME, "kettle", None, torchao)
    fails("is a folder", vllm_reads, str(folder / "1"))

    # vLLM has fixed the commit, and the name has moved since.
    from huggingface_hub import ResolvedRevision

    with kettle.open("team/tied@tied-1") as release:
        fixed = ResolvedRevision(release.version, repo_id="team/tied")
    want = load_file(folder / "tied-1/model.safetensors")
    assert same(vllm_reads("team/tied", revision=fixed), want)


def updates():
    from vllm.config import set_current_vllm_config
    from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory

    load = start_vllm()

    def serve(name, load_format="kettle"):
        config, model = load(name, load_format)
        engine = WeightTransferEngineFactory.create_engine(
            config.weight_transfer_config, config, torch.device("cpu"), model
        )
        engine.init_transfer_engine(engine.parse_init_info({}))

        def update(target):
            with set_current_vllm_config(config):
                engine.start_weight_update()
                engine.receive_weights(engine.parse_update_info({"target": target}))
                engine.finish_weight_update()
            return model.state_dict()

        return update

    names = (
        "experts",
        "1",
        "2",
        "tied-2",
    )  # The first decides whether ranks have experts.
    want = {name: load(folder / name, "auto")[1].state_dict() for name in names}
    assert not same(want["1"], want["2"])
    update = serve(NAME)
    assert same(update(f"{NAME}@2"), want["2"])
    fails("may move", update, NAME)
    for tag, (_, parameters) in LACKS.items():
        message = fails(min(parameters), update, f"{NAME}@{tag}")
        assert re.search("lacks all or part|were not initialized|did not load", message)
        assert set(re.findall(r"[\w.]+\.weight[\w.]*", message)) == parameters, message
        assert same(update(f"{NAME}@1"), want["1"]), tag
    assert same(serve(folder / "tied-1", "auto")("team/tied@tied-2"), want["tied-2"])

    update = serve("team/experts")
    fails("save_pretrained", update, "team/experts@state")
    fails("lacks", update, "team/experts@short")
    # A reload by layers names the parameters, and a direct one the tensors.
    by_layers = os.environ.get("VLLM_RELOAD_MODE") == "layerwise"
    for tag, (_, tensor) in EXPERTS_LACK.items():
        words = "routed_experts.w13_weight" if by_layers else tensor
        fails(words, update, f"team/experts@{tag}")
    assert same(update("team/experts@files"), want["experts"])


def sglang():
    for name in os.environ["KETTLE_PATH"], NAME:
        assert same(sglang_reads(name), load_file(folder / "1/model.safetensors")), name
    fails("--model-checksum", sglang_reads, NAME, "checksums.json")


def layouts():
    from layouts import LAYOUTS, values

    def outcome(read, *arguments, **source):
        try:
            return values(read(*arguments, **source))
        except Exception as error:  # noqa: BLE001 (An engine may raise anything.)
            return error

    wrong = []
    for number, (name, layout) in enumerate(sorted(LAYOUTS.items()), 1):
        files, held = str(folder / name), os.environ[f"KETTLE_PATH_{number}"]
        for engine, read, own in (
            ("vllm", vllm_reads, ["auto"]),
            ("sglang", sglang_reads, []),
        ):
            want = outcome(read, files, *own, **layout.source)
            for model in filter(None, [f"odd/{name}", held]):
                got = outcome(read, model, **layout.source)
                is_unseen = (engine, name, model) == ("sglang", "mistral-only", held)
                if isinstance(want, Exception) or layout.refused or is_unseen:
                    is_right = isinstance(got, (kettle.KettleError, ValueError))
                else:
                    is_right = got == want
                wrong += [] if is_right else [(engine, name, model, got, want)]
    assert not wrong, "\n".join(map(str, wrong))


def logits():
    name, auto = "team/model", transformers.AutoModelForCausalLM
    reference = auto.from_pretrained(folder)
    config = reference.config

    def filled(load):
        load((model := auto.from_config(config)).state_dict())
        return model

    def built(tensors):
        return type(reference).from_pretrained(
            None, config=config, state_dict=dict(tensors)
        )

    @torch.no_grad()
    def compute(model):
        return model.eval()(torch.arange(20)[None]).logits

    with (
        kettle.open(name) as release,
        kettle.hold(name) as held,
        closing(kettle.updates(name)) as steps,
        tempfile.TemporaryDirectory() as copy,
    ):
        update, want = next(steps), compute(reference)
        for way, load in {
            "pull": lambda: auto.from_pretrained(kettle.pull(name, copy)),
            "hold": lambda: auto.from_pretrained(held),
            "endpoint": lambda: auto.from_pretrained(name),
            "load_into": lambda: filled(release.load_into),
            "release.tensors": lambda: built(release.tensors(framework="pt")),
            "apply": lambda: filled(update.apply),
            "update.tensors": lambda: built(update.tensors(framework="pt")),
            "vllm": lambda: built(vllm_reads(name)),
            "sglang": lambda: built(sglang_reads(name)),
        }.items():
            assert torch.equal(compute(load()), want), way
    assert not torch.equal(compute(auto.from_config(config)), want)


{f.__name__: f for f in (save, vllm, updates, sglang, layouts, logits)}[action]()
