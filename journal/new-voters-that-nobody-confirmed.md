# New voters that nobody confirmed

Found by: a search of the simulation.

**How it showed.** In about one simulated schedule of 3,000 with the default `--split-wait`, a site waited for `kettle give-up` although most of its machines were running.
Some seeds had died for good in its first two seconds.

**Cause.** After it adds voters, a coordinator also needs a quorum of the roster from before, in case it is cut off and the others never hear of them.
That ended only by time, after 2.5 s. If the old quorum died sooner, it never ended.

**Fix.** A member that acknowledges a term has the roster from when it was opened. So once a quorum of both rosters has, the old one no longer
counts. A site opens its first term after 0.6 s, and that confirms all who have joined by then.

**What is left.** A machine that joins later still takes 2.5 s, unless a term happens to be opened. If most of the earlier voters die in that time,
the site waits loudly for `kettle give-up`. For all that the coordinator knows, they are behind a firewall with a majority of their own roster.
The README lists that as a known issue.

**Also tried.** Having every report name the member's roster cuts those 2.5 s to half a second. It needs a new field, which draws every simulated schedule
afresh, and two tests of speed that [pass by their seeds](tests-that-passed-by-their-seeds.md) then failed: `TestOneFaultCostsTheOthersSeconds` with 16.7 s
where 13 are allowed, and `TestWeakAskersAreServedThroughCachesSmallerThanTheRelease` with 21.5 where 20 are. Those slow runs remain to be cured.

**Test.** `TestAYoungSiteSurvivesTheLossOfItsOtherSeeds`.
