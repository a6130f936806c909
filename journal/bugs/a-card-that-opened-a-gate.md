# A commit with only a card opened a gated repository

Found by: an independent test of clients.

2027-01-09

**How it showed.** In two ways. A refused token pulled a revision with only `README.md`, and then got the weights in an outage, or under its own 429. And where `main` had only the card,
a caller with no token got the weights of a held branch that had been force-pushed, while the hub was healthy.

**The cause.** The hub is asked for the best guarded file of a commit. If that is the card, it says yes to anybody, and that yes counted for the whole repository.

**The fix.** A commit with only cards and pictures has a scope of its own, takes back no refusal, and does not answer for a commit that is gone. For that, the branches that the node knows are asked too,
so that a reader's pull still outlasts a forced push.

**Rejected.** Calling such a listing unproven would end a reader's grant at each look at the card. A realm of its own would make stored listings look like another repository's.
Asking without a token gives a verdict that can change between two lookups.

**Elsewhere.** Renewals, held commits and restricted additions each asked the default branch, and now share `resolveInstead`. Partial listings never gave a grant.

**What that broke.** An independent test of the fix found that one old refusal kept a reader from a dataset of pictures in every outage. A listing now has a new field, `guarded`, if the repository is private
or the hub refuses its pictures to a caller with no token. Such a yes takes a refusal back. `TestPicturesThatTheHubGuardsTakeARefusalBack` shows that.

**Cost.** In an outage, a repository of nothing but pictures gives a caller only the commits that it has had. A grant that was made before the upgrade lasts out its `--access-grace`.

**The test.** `TestACommitWithOnlyACardLetsNobodyThroughAGate`.

That mark [had a leak of its own](pictures-that-need-only-a-login.md).
