# Room that an ended publish kept

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** After an interrupted publish, the next one exited 6 for a minute. And files that had been published under two names stayed after both were unpublished.

**The causes.** The second keeper went on holding room for the abandoned proposal, and its refusal counted as final. Each of the two ended names spared the other's files.

**The fixes.** A publisher that gives up before the bind tells the nodes that it has asked. In case it has crashed, a refusal by a node that holds room for a proposal is not final until that would have lapsed.
A refusal is given to a publisher only once, so one that tries again after room was made succeeds (`TestAPublishSucceedsAsSoonAsRoomHasBeenMade`).
A keeper removes all ended names of the same files together.

**The cost.** Two publishes that need each other's room exit 6 after 75 s, and not at once.

**Tests.** `TestAnAbandonedPublishDoesNotFailTheNextForLackOfRoom` and `TestFilesThatHadTwoNamesGoWithTheLastUnpublish`.
