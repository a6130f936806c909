"""Fine-tune a language model on several ranks, and publish each step.

torchrun --standalone --nproc-per-node 2 trainer.py MODEL
"""

import sys

import kettle
import policy
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from transformers import AutoModelForCausalLM, AutoTokenizer

STEPS = 3
TEXTS = ["A watched kettle never boils.", "Put the kettle on."]

dist.init_process_group("gloo")
rank, ranks = dist.get_rank(), dist.get_world_size()
text = TEXTS[rank % len(TEXTS)]
tokens = AutoTokenizer.from_pretrained(sys.argv[1])(text, return_tensors="pt").input_ids
model = AutoModelForCausalLM.from_pretrained(sys.argv[1], dtype=torch.float32)
files = {"config.json": model.config.to_json_string().encode()}
fully_shard(model, mesh=init_device_mesh("cpu", (ranks,)), reshard_after_forward=True)
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)

for number in range(1, STEPS + 1):
    optimizer.zero_grad()
    model(tokens, labels=tokens).loss.backward()
    optimizer.step()

    # Each rank copies its share of the shards, and goes on. The ranks share no disk.
    step = kettle.publish_tensors(
        model.state_dict(),
        f"{policy.NAME}@step-{number}",
        files=files,
        part=(rank + 1, ranks),
        divide=True,
        keep=3,
    )

    fingerprint = policy.fingerprint(model)
    if rank == 0:
        print(f"step-{number}", fingerprint, flush=True)

step.wait()  # Two machines keep the last step.
dist.destroy_process_group()
