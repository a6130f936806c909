"""Train on several ranks, and publish each step. Start it with torchrun."""

import tempfile

import kettle
import policy
import torch
import torch.distributed as dist
from torch.distributed.checkpoint.hf_storage import HuggingFaceStorageWriter
from torch.distributed.checkpoint.state_dict_saver import save
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

STEPS = 3

dist.init_process_group("gloo")
rank, ranks = dist.get_rank(), dist.get_world_size()
model = policy.build()
fully_shard(model, mesh=init_device_mesh("cpu", (ranks,)))
optimizer = torch.optim.AdamW(model.parameters())

for step in range(1, STEPS + 1):
    inputs = torch.randn(32, policy.WIDTH)
    optimizer.zero_grad()
    (model(inputs) - inputs[:, :1]).square().mean().backward()
    optimizer.step()

    # Each rank saves its shards to a folder of its own. The ranks share no disk.
    with tempfile.TemporaryDirectory() as folder:
        writer = HuggingFaceStorageWriter(folder, save_distributed=True)  # safetensors
        save(model.state_dict(), storage_writer=writer)
        name = f"{policy.NAME}@step-{step}"
        kettle.publish(folder, name, part=(rank + 1, ranks), keep=3)

    fingerprint = policy.fingerprint(model)
    if rank == 0:
        print(f"step-{step}", fingerprint, flush=True)

dist.destroy_process_group()
