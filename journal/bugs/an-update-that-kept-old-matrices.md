# An update that kept old matrices

Found by: an independent test, and then a review.

Where vLLM reloads layer by layer, as with LoRA, its backend accepted a step with nothing but norms. The plugin relied on `track_weights_loading`, which excuses every linear layer and embedding.
It now asks which parameters the reload is still waiting for.

Looking for the same mistake found two more. vLLM's direct reload accepted a step that lacked one expert, since a layer's experts share a parameter, so the plugin counts them. And by vLLM's source, what a failed update had loaded
counts toward the next, which can end a layer before its last tensor has come, so each update now begins from nothing.

A state dict of Mixtral has names that vLLM does not know. That always failed, and the error now says why. `TestEnginesLoadWhatTheyWouldFromFiles` gives eight such steps to both ways of reloading, and then a whole one.
