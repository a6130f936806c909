# A split GGUF got unloadable names

Found by: an independent test of the origins.

**How it showed.** Three unnamed layers of a model became `model.gguf`, `model-2.gguf` and `model-3.gguf`, so the first looked like the whole.

**Cause.** Shards were numbered as licences are.

**Fix.** They are `model-00001-of-00003.gguf` and so on, in the order of the layers. That is llama.cpp's convention; it was not run on them.

**Other places checked.** Ollama's models get the same names. Adapters and projectors are separate files, and keep theirs.

**Cost.** Such an artifact has other paths, and so another identifier.

**Test.** `TestShardsOfAGGUFGetTheNamesByWhichTheyAreFound`.
