"""Load each step that the trainer publishes, until interrupted."""

import kettle
import policy
from transformers import AutoConfig, AutoModelForCausalLM

model = None
for update in kettle.updates(policy.NAME):
    if model is None:
        config = AutoConfig.from_pretrained(update.path)
        model = AutoModelForCausalLM.from_config(config)  # type: ignore[no-untyped-call]
    update.apply(model.state_dict())
    print(update.tag, policy.fingerprint(model), flush=True)
