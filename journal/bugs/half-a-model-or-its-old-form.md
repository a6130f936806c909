# Half a model, or its old form

Found by: an independent test.

`update.tensors` yielded half a model while a branch was being uploaded, and so did `release.tensors` before the index had come, or with any filter. Old shards hid a new `model.safetensors`. An index was ignored beside
a full series, in a subfolder, and if it had none of its shards, so an adapter could pass for the model.

`choose_shards` had shortcuts that transformers has not, and `updates` never told it that its files were unfiltered. `Listing.model` now follows transformers for both. It always reads the index, and excuses a missing shard
only if the caller's own patterns leave that shard out. This replaces the rule of [the earlier fix](shards-that-the-index-does-not-name.md).

A single file beside an index with other shards is refused. Transformers takes the file and vLLM the shards, and a listing does not say which is newer.
Without a `config.json` a folder is no model of transformers, so all of its files are still read.

`TestEachOddLayoutGivesItsModelOrAnError` gives some thirty layouts to four ways of loading. The cost is one more small read before a load, and two if `config.json` must be asked.
A converted model that keeps its source's index now needs `exclude`.

**A fault of the fix.** An independent test of it found that `include=["model.safetensors", "2_Dense/*"]` silently left the second pattern's tensors out. A pattern from which the rules choose nothing now has its own folders judged by the same rules. The layout `module-included` shows it.
