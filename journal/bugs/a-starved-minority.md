# A starved minority that went on using the origin

Found by: a tester of the fix for long pauses, on real daemons.

**How it showed.** Nine machines were paused again and again. The coordinator and its replicas were then cut off and stayed starved, and the
rest recovered. The minority fetched a release 89 s later, after the majority had: two copies.

**Cause.** [Starvation lengthens the timeouts](a-starved-coordinator.md), so that a pause is no gap. But they run on a clock that stops in
each pause, and so lasted minutes. Allowing longer pauses had made that easier to reach.

**Fix.** The coordinator adds its pauses to each member's silence, and uses the origin only if a quorum has been heard within `--dead-after`
by that count.

**Cost.** A pass over the roster after each pause.

**Tests.** `TestAStarvedMinorityStopsUsingTheOrigin`.
