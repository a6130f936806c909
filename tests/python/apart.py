"""Two ranks save a last step, though only one has begun the steps before it.

KETTLE_DATA is a daemon's folder.
"""

import os
from contextlib import suppress

import kettle
import numpy as np


def publish(name: str, rank: int) -> kettle.Step:
    state = {f"w{rank}": np.ones(9)}
    return kettle.publish_tensors(state, name, part=(rank, 2), timeout=90)


def expect_skipped(step: kettle.Step) -> None:
    try:
        step.wait()
    except kettle.KettleError as error:
        assert error.code == 5 and "part 2/2 has skipped" in error.message, error
    else:
        raise AssertionError(f"{step.name} is published")


skipped, last = publish("team/apart@2", 1), publish("team/apart@last", 1)
assert publish("team/apart@last", 2).wait() == last.wait()
expect_skipped(skipped)
assert kettle.tags("team/apart") == ["last"]

# With two steps under way, the call for the last one waits before it copies anything.
last = publish("team/further@last", 2)
publish("team/further@2", 1)
skipped = publish("team/further@3", 1)
with suppress(kettle.KettleError):  # That of step 2. Its own step goes on.
    publish("team/further@last", 1)
last.wait()
expect_skipped(skipped)
assert kettle.tags("team/further") == ["last"]
os._exit(0)  # An ordinary exit would go on telling the other rank for a while.
