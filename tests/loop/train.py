"""Train a language model on some text, and save its last steps as OUT/0, OUT/1 and so on.

train.py MODEL TEXT OUT RATE DTYPE
"""

import sys
from pathlib import Path

import torch
from safetensors.torch import save_file
from transformers import AutoModelForCausalLM, AutoTokenizer

WARM_UP, SAVED, BATCH, LENGTH = 20, 3, 4, 128

source, text, out, rate, dtype = sys.argv[1:]
torch.manual_seed(0)
model = AutoModelForCausalLM.from_pretrained(source)
tokens = torch.tensor(
    AutoTokenizer.from_pretrained(source).encode(Path(text).read_text())
)
optimizer = torch.optim.AdamW(model.parameters(), lr=float(rate))
last: dict[str, torch.Tensor] = {}
for step, batch in enumerate(tokens.split(BATCH * LENGTH)[: WARM_UP + SAVED]):  # type: ignore[no-untyped-call]
    optimizer.zero_grad()
    loss = model(batch.view(BATCH, LENGTH), labels=batch.view(BATCH, LENGTH)).loss
    loss.backward()
    optimizer.step()
    if step < WARM_UP:
        continue
    weights = {
        name: p.detach().to(getattr(torch, dtype), copy=True)
        for name, p in model.named_parameters()
    }
    folder = Path(out, str(step - WARM_UP))
    folder.mkdir(parents=True)
    save_file(weights, folder / "model.safetensors")
    changed = sum(int((weights[name] != old).sum()) for name, old in last.items())
    print(
        f"{folder}: loss {loss.item():.2f}, {changed / model.num_parameters():.1%} of the weights changed"
    )
    last = weights
