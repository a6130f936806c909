# A pause that only four machines knew of

Found by: testers of the fix for forgotten holders, on real daemons, and its author.

**How it showed.** A file cost two copies beside a paused holder if the coordinator and its replicas stayed away, or crashed a few seconds
before the rest of the site. So it did if two holders were paused, and one died with the coordinator.

**Cause.** The record was cut from the replicas' copy of the budget. So only four machines had it, a majority could go on without them, and
it named one holder of each file.

**Fix.** The coordinator makes the record from all that it knows each paused member to hold, and sends it to every member. It also tells
them when it ends, in place of each node's guess. Each change makes a new edition of the roster, so that a node which has missed one is not
believed.

**Cost.** A write on every machine when a holder is paused or wakes, twice a second at most. The record takes 12 bytes a file, and up to 1
MiB a second of the coordinator's uplink. So 10,000 files reach 600 members in a minute, and until then only the first in line know of them.

**Tests.** `TestAPausedHolderIsRememberedWhileTheCoordinatorAndItsReplicasAreAway`, `TestAPausedHolderIsRememberedThroughACrashInTwoSteps`
and `TestTheSecondOfTwoPausedHoldersIsRemembered`. `TestALongRecordOfAPauseReachesEveryMemberInTurn` covers the pace.
