# Jobs corrupted the user's cache

Found by: an independent test of the clients.

**How it showed.** Four tasks under `kettle run` downloaded one file of another repository with `huggingface_hub` 0.36. All appended to one partial file in the user's cache. After a
cancel, the next download resumed that, and exited 0 with wrong bytes.

**Cause.** Each job's cache linked to the user's repositories, but had its own `.locks`.

**Fix.** A repository's locks are linked with it. One link for all of `.locks` would not do, since the repositories may come from several caches.

**Other places checked.** A repository that the job holds, or that is new, has its partial files in the job's own cache.

**Test.** `TestAJobSharesTheLocksOfTheRepositoriesThatItShares`.
