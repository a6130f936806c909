"""Load each step that the trainer publishes, until interrupted."""

import kettle
import policy
from torch.distributed.checkpoint.hf_storage import HuggingFaceStorageReader
from torch.distributed.checkpoint.state_dict_loader import load

model = policy.build()
for step in kettle.watch(policy.NAME):
    reader = HuggingFaceStorageReader(str(step.path))
    load(model.state_dict(), storage_reader=reader, no_dist=True)
    print(step.tag, policy.fingerprint(model), flush=True)
