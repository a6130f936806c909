# Two meanings of a branch

Found by: a tester of the clients, on real daemons.

**How it showed.** The API's quota was spent, and the branch had moved. `@huggingface/hub` stored the new weights under the old commit's name and digest, for good.

**The cause.** It takes those from `paths-info`, which memory answered, and then downloads by the branch, which the hub's resolver answered.

**The fix.** While the quota is spent, a remembered `paths-info` or tree of a branch is checked against the resolver. If the branch has moved, the resolver describes a single
file, and any other question gets 503.

**The cost.** One request to the resolver each five seconds for each such question. A branch that has moved cannot be listed until the quota is back. Its description still names the
remembered commit, by which the hub's clients then download.

**The test.** `TestABranchHasOneMeaningWhileTheAPIQuotaIsSpent`.
