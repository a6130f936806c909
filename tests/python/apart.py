"""Two ranks save a last step, though only one has begun the step before it.

It prints whether that step is published. KETTLE_DATA is a daemon's folder.
"""

import os

import kettle
import numpy as np


def publish(tag: str, rank: int, timeout: float | None = None) -> kettle.Step:
    state = {f"w{rank}": np.ones(9)}
    name = f"team/apart@{tag}"
    return kettle.publish_tensors(state, name, part=(rank, 2), timeout=timeout)


publish("2", 1)
publish("last", 1)
try:
    publish("last", 2, timeout=3).wait()
    print("published", flush=True)
except kettle.KettleError as error:
    print(error.code, flush=True)
os._exit(1)  # The first rank may wait for ever.
