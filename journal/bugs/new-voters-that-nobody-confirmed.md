# New voters that nobody confirmed

Found by: a search of the simulation.

**How it showed.** In about one simulated schedule of 3,000 with the default `--split-wait`, a site waited for `kettle give-up` although most of its machines were running.
Some seeds had died for good in its first two seconds.

**Cause.** After it adds voters, a coordinator also needs a quorum of the roster from before, in case it is cut off and the others never hear of them.
That ended only by time, after 2.5 s. If the old quorum died sooner, it never ended.

**Fix.** A member's report names its roster and term, by a hash, whenever they have changed. Once a quorum of both rosters has reported the new one, the old one no longer
counts. An earlier fix used the acknowledgement of a term instead, which confirmed only those that had joined in a site's first 0.6 s.

Only an incumbent confirms them. Without that, a seed whose only newcomer was paused in the site's first moments confirmed it, and lost the tie for good:
`TestASeedOutlivesThePauseOfItsOnlyNewcomer`.

**What is left.** The confirmation takes a heartbeat and a report, about half a second. Voters that die sooner may not have heard of the newcomers, so
for all that the coordinator knows they are behind a firewall with a majority of their own roster. It waits loudly for `kettle give-up`, as it must.

**Cost.** One more field in a report.

**Tests.** `TestAYoungSiteSurvivesTheLossOfItsOtherSeeds` and `TestASiteThatHasJustGrownOutlivesItsFirstMembers`.
