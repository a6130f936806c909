"""A trainer and a worker, for a test that kills their daemons: faults.py ROLE STEPS."""

import sys

import kettle
import numpy as np

role, steps = sys.argv[1], int(sys.argv[2])
state = {f"layer.{i}": np.zeros(1 << 19, "u4") for i in range(3)}


def values(step: int, layer: int) -> "np.typing.NDArray[np.uint32]":
    """Return weights of which a few differ from step to step."""
    weights = np.random.default_rng(layer).integers(1 << 32, size=1 << 19, dtype="u4")
    weights[step::50] += step + 1
    return weights


if role == "trainer":
    for step in range(steps):
        for layer, array in enumerate(state.values()):
            array[...] = values(step, layer)
        kettle.publish_tensors(state, f"team/faults@{step}")
else:
    seen = []
    for update in kettle.updates("team/faults"):
        update.apply(state)
        seen.append(step := int(update.tag or ""))
        for layer, array in enumerate(state.values()):
            assert (array == values(step, layer)).all(), (step, layer)
        if step == steps - 1:
            break
    assert seen == [*range(seen[0], steps)], seen
