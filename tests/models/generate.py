"""Writes a small Llama with random weights into the folder on the command line, for transformers and for llama.cpp."""

import sys
from pathlib import Path

import gguf
import tokenizers
import torch
import transformers

WIDTH, LAYERS, HEADS, CONTEXT = 256, 12, 4, 128
SPECIAL = ["<unk>", "<s>", "</s>"]
TOKENS = SPECIAL + [f"<0x{byte:02X}>" for byte in range(256)]


def save_tokenizer(folder: Path) -> None:
    vocabulary = {token: number for number, token in enumerate(TOKENS)}
    model = tokenizers.models.BPE(vocabulary, [], byte_fallback=True)
    transformers.PreTrainedTokenizerFast(  # type: ignore[no-untyped-call]
        tokenizer_object=tokenizers.Tokenizer(model), eos_token="</s>"
    ).save_pretrained(folder)


def save_gguf(weights: dict[str, torch.Tensor], path: Path) -> None:
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_context_length(CONTEXT)
    writer.add_embedding_length(WIDTH)
    writer.add_block_count(LAYERS)
    writer.add_feed_forward_length(2 * WIDTH)
    writer.add_head_count(HEADS)
    writer.add_layer_norm_rms_eps(1e-6)
    writer.add_tokenizer_model("llama")
    writer.add_token_list(TOKENS)
    writer.add_token_types(
        [gguf.TokenType.CONTROL] * len(SPECIAL) + [gguf.TokenType.BYTE] * 256
    )
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, LAYERS)
    for name, tensor in weights.items():
        own = names[name.removesuffix(".weight")]
        writer.add_tensor(own + ".weight", tensor.numpy())
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def main(folder: Path) -> None:
    torch.manual_seed(1)
    config = transformers.AutoConfig.for_model(
        "llama",
        vocab_size=len(TOKENS),
        hidden_size=WIDTH,
        intermediate_size=2 * WIDTH,
        num_hidden_layers=LAYERS,
        num_attention_heads=HEADS,
        max_position_embeddings=CONTEXT,
        initializer_range=0.2,  # so that the text depends on every layer
    )
    model = transformers.AutoModelForCausalLM.from_config(config)  # type: ignore[no-untyped-call]
    model.save_pretrained(folder, max_shard_size="17MB")
    save_tokenizer(folder)
    save_gguf(model.state_dict(), folder / "tiny-F32.gguf")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
