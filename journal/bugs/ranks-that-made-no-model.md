# Ranks whose tensors made no model retired a good step

Found by: an independent test of b7b3db12.

2027-01-10

With `divide=True`, two pipeline stages of under 128 MiB published only the first one's tensors. Without it, two ranks could share a tensor's name, and nothing could load the step. Every `wait` succeeded, and `keep=1` retired the last good step.

**Cause.** The only guard was that every part has the same index, and a model of one shard has none. Nobody compared names.

**Fix.** Each rank sends a digest of its layout, or the names in its own shards' headers. The parts' meeting compares them before anything is bound. Folders are not compared, since the ranks of a distributed save do share names.
The package passes the layout in a variable, so it still works with an older command.

**Cost.** The names travel to the coordinator once. A coordinator of an earlier release ignores both fields.

**Tests.** `TestRanksWhoseTensorsMakeNoModelAllFail`, and `tests/python/failures.py`.
