# A keeper had no room just after an unpublish

Found by: an independent test of publishing.

2027-01-09

**How it showed.** With a quota for two steps, and a keeper whose syncs took 60 ms, 4 of 30 publishes with `--keep 1` exited 6. On fast disks none of 900 did.

**The cause.** An unpublish waits for most voters, and not for the other keeper. That protects the files until its own disk has the unpublish, and was asked for the next step before then.

**The fix.** A keeper that lacks room for a new copy catches up with the voters, ends the copies that are unpublished, and tries once more. None of 53 failed then.

**The cost.** A true refusal takes one more round trip, or up to 2 s with no voters.

**The test.** `TestAKeeperRefusesNoCopyForTheRoomOfAnUnpublishedOne`.
