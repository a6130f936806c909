# A private resume under a spent quota

Found by: an independent test of the endpoint.

**How it showed.** While the hub's API gave a token 429, `curl -C -` of a private file joined two versions.

**Cause.** The ledger knows a private file by a name that includes the repository's identifier, so that other users cannot ask about it. The hub's resolver does not give that
identifier, and the same file got another name.

**Fix.** A private file is recorded under the caller's token too, and the later of the two records decides. Dropping the secret would tell any user which private files were sent.
A resume that changes its token and also meets a spent quota has neither name in common with its start, and gets what the hub would give.

**Other places checked.** The reverse order, a start without the API and a resume with it, was wrongly refused, and is cured too.

**Test.** `TestAPrivateResumeIsRefusedWhileTheAPIsQuotaIsSpent`.
