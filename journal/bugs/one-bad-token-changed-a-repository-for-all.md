# One bad token changed a repository for all

Found by: an independent test of the endpoint.

**How it showed.** A stranger asked once with `Bearer Bearer hf_x`. For five minutes, everybody's careless resume of that repository joined two versions.

**Cause.** Two mistakes. The token's error passed for "too long to list", and that was noted for every caller. And such a repository was exempt from the rule for
resumes, since its trees are relayed. So a lookup that merely timed out lifted the rule too.

**Fix.** The note belongs to the token whose lookup failed. The exemption is gone: the endpoint reads the trees that it relays, and counts them as it does its own.

**Other places checked.** Listings, refusals and loans were already kept by token. The note of a recent write is shared, but only makes lookups fresher.

**Cost.** Each token waits once for a listing that is too long, where each machine did.

**Tests.** `TestAStrangersMalformedTokenChangesNothingForOthers`, `TestAResumeIsRefusedInARepositoryThatCannotBeListed`.
