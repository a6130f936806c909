# Voters that only one side knew

Found by: a tester of the fixes to the core, on real daemons

**How it showed.** The coordinator of three machines was cut off just as two more joined it. It rightly had no quorum, until it was killed and restarted. Then both sides had one, as 3 of 5 and 2 of 3, and each fetched a copy.

**Cause.** After it adds voters, a coordinator also needs a quorum of the roster from before. But only its memory said which voters were new.

**Fix.** Heartbeats, reminders and the roster on disk mark them as unconfirmed until the site has heard of them. Any coordinator that starts from such a roster needs both quorums. A first boot marks nobody, since it has no agreed roster.

**What is left.** The marks do not say in which order the voters came, so a successor can skip a roster that the other side has. A cure would count the absent unconfirmed voters first. And a first boot lasts until
every seed has answered or is dead, so with a silent seed nobody is marked for a minute. A tester showed both, and they were [cured later](every-change-of-votes-is-joint.md).

**Cost.** A field in `Heartbeat` and `Remind`, a line in the roster file, and one more write of that file whenever machines join. If the coordinator and most earlier voters are lost within a second of others joining, the rest wait for `kettle give-up`.

**Tests.** `TestVotersThatOnlyOneSideKnowsMakeNoSecondMajority` and `TestUnconfirmedVotersAreSaved`.
