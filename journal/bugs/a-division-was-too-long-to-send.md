# Ranks whose paths alternate could never publish

Found by: an independent test of published names.

2027-01-10

**How it showed.** Eight ranks with 16 files each, named by layer, waited for ever, and said that a machine did not answer.

**The cause.** A division could be made with 512 runs, but was valid only up to 400 bytes. Peers hung up on every message that had it. A draft's paths had the same bound, although a release's may have 1,024 bytes.

**The fix.** `wire.Divide` asks the same function as the receiver. The fallback, runs of equal size, uses fewer shares until it fits. [Shares](../shares.md) says why the bound was not raised, and what that costs. A draft takes any path that a release does.

**The tests.** `TestEveryDivisionCanBeSentAndGivesTheSameSharesOfAListInAnyOrder` and `TestADraftMayHaveTheLongestPathOfARelease`.
