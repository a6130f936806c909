# A streamed folder that misled vLLM

Found by: an independent test.

`run --stream` left every safetensors file out of the held folder. Given that folder, or offline, vLLM silently dropped an embedding model's last projection, and a head that the configuration wrongly called tied.
Its source shows the same for the choice of Mistral's format, for a type that the configuration leaves out, and for the layers that GPTQ and AWQ quantize.

vLLM reads some weights by itself, and looks at the shards' names and headers before it builds a model. The folder now keeps the modules beside a `modules.json`, and files beside a model that are not named as its shards are.
In a streamed job the plugin also answers vLLM's two questions about a folder's shards from the stream.

Refusing a tied configuration with a head was rejected: `publish_tensors` saves tied tensors under each name, so it would have refused most small models. SGLang asks fewer such questions, and its plugin refuses
the two formats for which they matter. The rule for extra files goes by names, so a head with a digit in its name is not held, and a large shard with none is.

`TestAJobKeepsTheTagAndTheFilesThatItWasGiven` checks the folder, and `TestEnginesLoadWhatTheyWouldFromFiles` the models, by name, by folder and offline.
