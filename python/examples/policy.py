"""What the trainer and the workers share."""

import os

import torch
from torch import nn

NAME = os.environ.get("POLICY_NAME", "team/example")


def fingerprint(model: nn.Module) -> str:
    """Return a language model's loss on a fixed input."""
    tokens = torch.arange(100, 116)[None]
    with torch.no_grad():
        return f"{model.eval()(tokens, labels=tokens).loss.item():.4f}"
