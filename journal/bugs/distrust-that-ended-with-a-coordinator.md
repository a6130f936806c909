# A new coordinator trusted a site with a wrong mirror again

Found by: a review of the limits.

2027-01-09

**How it showed.** A lender's mirror spoilt a file, and was left out. After a restart of the coordinator it spoilt the next, which cost 80 MiB for 32.

**The cause.** Only the coordinator's memory had the verdict.

**The fix.** The replicas' copy lists the distrusted sites, with the minutes that are left.

**What is left.** The first file. An origin gives one digest for a whole file, so a wrong piece cannot be known before that is complete, short of fetching it twice.
And the verdict is on no disk, so it ends when the coordinator and its replicas restart together.

**The cost.** One more field, and a message a minute to each replica while a site is distrusted.

**The test.** `TestALenderWithAWrongMirrorIsLeftOutByTheNextCoordinatorToo`.
