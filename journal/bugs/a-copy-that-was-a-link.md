# Python's `pull` gave links where it promised a copy

Found by: a review of the promises.

2027-01-09

**How it showed.** The guide says that `kettle.pull(name, folder)` makes a copy of your own. Its weights were read-only links to the node's cache.

**Cause.** It did not pass `--copy`.

**Fix.** It does, whenever it is given a folder. The hub's cache, `hold` and `watch` promise no such thing, and are unchanged.

**Cost.** Without reflinks, the time and the room of a copy. `kettle.hold` needs neither.

**Test.** `test_pulled_weights_are_the_callers_own`, which `TestEachFunctionOfThePackage` runs.
