# A rollout that wiped its machines lost the quorum

Found by: a review, and reproduced by an independent test.

2027-01-10

**How it showed.** Three machines were wiped one at a time, each as soon as the last answered 200 on `/readyz`. Names then waited for `kettle recover`.

**The cause.** Only a disk that knew of a founding waited to catch up. An empty one knows nothing, not even that names are in use.

**The fix.** Every daemon starts as not ready, until its site has said whether it has voters. The greeting that gives the namespaces now says that too. An empty disk whose address is on the register then waits, with no limit, until that place is its own or has gone.
In a site of two that lasts until `recover`, which rightly stops the rollout.

A wiped machine at a new address cannot tell that it was a voter. It waits while the leader says that the register is changing, or that a voter has only just gone. My first version missed that a new leader has not looked at the register yet.

**What it costs.** A daemon is ready one call to its coordinator later, or after 15 s at most.

The new messages changed the simulation's schedule, and `TestSpotMachinesVoteOnlyWhileNoOtherDoes` failed. Its helper took a register that was only proposed for a confirmed one, so the test killed one of two voters. The helper now also wants the register on the disk.

**The tests.** `TestARolloutThatWipesNeedsNoOperator`, `TestAWipedVoterOfTwoIsNotReadyUntilTheOperatorRecovers` and `TestTheMachinesOfANewSiteAreReadyBeforeItIsFounded`.
