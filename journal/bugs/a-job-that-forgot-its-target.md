# A job that forgot its target

Found by: an independent test.

`run --stream` with a folder's address, or with `--include 'fp8/*'`, streamed the model at the top of the repository. `KETTLE_STREAM` had only the name and the revision. It now keeps an address with a path,
and the patterns go to `kettle.open` in a variable. Refusing them would have been less code, but `--exclude 'original/*'` is ordinary use. Patterns that leave no safetensors file now exit 2.

Inside a job, `release.tag` could be another tag with the same files, since the job's commit was looked up and not its tag. vLLM's backend then refused the update. The job now records its tags.
A job within a job had the same fault, and even pinned the other tag; the new test found that.

A job whose tag had been retired got code 3, about a "tag" that was its commit. It now gets code 8 and the reason, as a pull does. Reading the held folder instead would need a stream that no name vouches for.

`TestAJobKeepsTheTagAndTheFilesThatItWasGiven` shows all three.
