# An expired login closed a public artifact

Found by: an independent test of origins.

**How it showed.** A registry's token service gave one user's expired login 403. In the next outage nobody could pull the public artifact.

**The cause.** That refusal passed for "gated", which closes a name to all.

**The fix.** A token's refusal closes a name only if the origin also refuses a caller with none, or the hub itself calls the repository gated.

**Other places checked.** An anonymous caller's spent allowance closed the name too, and no longer does. After a 404 to a token, a failure of the anonymous lookup still closes it: changing that [leaked](an-outvoted-refusal-opened-a-private-repository.md).

**The cost.** If a repository turns private and its origin fails between the two requests, what was public of it is still given from memory to other callers until the origin answers.

**The tests.** `TestOneLoginsTroubleClosesNoPublicArtifact` and `TestA404ToOneTokenLeavesAPublicRepositoryInMemory`.
