# Shards that the index does not name

Found by: streaming odd repositories through real daemons.

`kettle.open` did not read `model.safetensors.index.json` if every shard's name began with `model-`, which saved one request. Odd repositories on real daemons showed three results of that:

- A stray `model-mtp.safetensors` gave tensors that are no part of the model.
- A shard of an older series, such as `model-00001-of-00003` beside a series of two, failed the load with a duplicate tensor. Transformers loads such a repository.
- A repository that lacked a shard gave part of the model, with no error.

Reading the index every time would cure all three, but puts a request before every load. So the index is now skipped only if the shards are exactly one full series, from 1 to N of N.
A shard that the index names and the release lacks is an error, unless the caller has chosen files. An index that names none of the shards is still ignored, since converted models often keep their source's.

The same trial found two faults with empty tensors. `load_into` raised a ctypes error for an empty numpy array, and a slice of a tensor of shape (4, 0) kept the whole shape.
`TestEachMethodOfARelease` covers all five.
