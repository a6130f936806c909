# A vote confirmed by an earlier roster

Found by: the random search of the membership, once in about 125,000 histories.

2027-01-06

**How it showed.** Two members of four stopped hearing the coordinator just before it gave a vote back. Both sides of the cut then had a quorum.

**The cause.** A member that stays confirms a change, if it has [taken some roster since](every-change-of-votes-is-joint.md). That was judged by when its report came. These two had taken the roster before, and reported it just afterwards.

**The fix.** While changes are unconfirmed, the coordinator notes when each roster was its own. A member counts only if it reports one from after the change.

**The cost.** None was seen.

**Test.** `TestAMemberThatReportsAnEarlierRosterConfirmsNoVote`.
