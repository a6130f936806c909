"""The model that the trainer and the workers share."""

import torch
from torch import nn

NAME = "team/example"
WIDTH = 512


def build() -> nn.Module:
    return nn.Sequential(
        nn.Linear(WIDTH, 4 * WIDTH), nn.GELU(), nn.Linear(4 * WIDTH, 1)
    )


def fingerprint(model: nn.Module) -> str:
    """Return the model's output for a fixed input."""
    with torch.no_grad():
        return f"{model(torch.ones(WIDTH)).item():.4f}"
