# Changes of votes that only one side knew

Found by: testers of the core, on real daemons, and the simulation; the case of a death by the author of the fix.

**How it showed.** Both sides of a cut had a quorum, and the site took two copies. It took a change of votes within a second of the cut:
machines that joined in two steps or during a first boot, before their coordinator restarted; a goodbye whose answer was lost; or a death
that was declared just then, if the dead machine returned on the other side.

**Cause.** Only new voters were treated with caution, and only by a mark on each. The mark lost their order and was left out at a first
boot. A vote that was taken counted as gone at once.

**Fix.** The roster keeps one ordered list of unconfirmed changes, of either kind, in every copy and on disk. A quorum must hold in the
roster from before each of them. A change is confirmed when such a quorum has heard of it, and a goodbye also when the leaver acknowledges
the answer. A successor counts the coordinator that told it of a change as agreeing to it, so a young site outlives its only seed. A site of
up to eight hears of each change at once. The other cure for a lost answer, a leaver that gives up its vote before it speaks, was rejected:
a goodbye to a coordinator that has just crashed would strand the survivors.

**Cost.** `Heartbeat` carries the list whenever it changes, and a goodbye takes one more message. A site that loses a further machine within
half a second of declaring one dead may have to wait, where it went on before.

**Tests.** `TestVotersThatJoinedInTwoStepsMakeNoSecondMajority`, `TestVotersThatJoinDuringAFirstBootMakeNoSecondMajority`,
`TestAGoodbyeWhoseAnswerIsLostMakesNoSecondMajority` and `TestADeathThatOnlyOneSideKnowsMakesNoSecondMajority`.
`TestNoRandomHistoryMakesTwoQuorums` searches for more: 9 of 5,000 histories failed before, and none of 40,000 after.

**What is left.** A power cut could still lose a roster that had been acknowledged. That is [fixed here](a-roster-that-was-acknowledged-before-it-was-saved.md).
The random search has also found about one more history in 50,000, four times. Three are
[fixed here](a-roster-without-voters.md). In the fourth, a member that heard no heartbeats went on reporting for long enough to confirm a change by its presence. It must now also have taken
some roster since: `TestAMemberThatHearsNothingConfirmsNoVote`. There is no proof that this was the last.
