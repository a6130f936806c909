# The hub's notes in a bucket

Found by: a tester of the clients, on real daemons

**How it showed.** A folder from `hf download --local-dir` was synced to S3. A pull of that prefix exited 2, whatever it excluded.

**Cause.** No release can have a `.cache` folder, and that client leaves its notes in one.

**Fix.** Objects under `.cache/huggingface/` are left out of the listing, as `hash` and `add` leave them out. Any other such name is still refused, since it may be data.

**Cost.** None.

**Test.** `TestAnswersToALookup`.
