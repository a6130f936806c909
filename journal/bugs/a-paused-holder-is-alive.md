# A paused holder is alive

Found by: the independent review of 068da50.

**How it showed.** The only holder of a release was stopped with SIGSTOP for longer than `--dead-after`, and the site fetched it again.

**The cause.** Silence was death, although the holder's kernel went on accepting the coordinator's connections.

**The fix.** Such a member becomes *dormant*. It loses its vote, its leases are written off, and nobody awaits its report, so a file that
it is not known to hold waits no longer than before. What it is known to hold is treated like [a suspect's](a-suspect-is-alive.md). It is
dead once its machine refuses connections or falls silent.

A dormant member is still on the roster, so a search for an identifier, `prefetch` and `pin` name it among those that did not answer.

The paused machine may be the coordinator, or outlast it. So the replicas' copy names one holder of each file, and the successor credits that member
until it reports or dies. Of a file under way it names the member with most pieces. The slack goes first to the pieces of that member's unfinished leases,
which would be fetched again in any case: the other order cost 1.36 copies.

The first attempt replicated nothing new, and credited a dormant member with every file that nobody else listed. It was dropped: a file that
had been evicted meanwhile, or wiped with another disk, would have made pulls wait for a machine that never had it.

**What was left** is in [a holder of what it had removed](a-holder-of-what-it-had-removed.md), [a paused holder that was forgotten](a-paused-holder-that-was-forgotten.md)
and [probes that filled a queue](probes-that-filled-a-queue.md).

**The cost.** Pulls of what only a paused machine holds wait for it, by name, or for `kettle give-up`.

**Tests.** `TestAHolderThatIsPausedForLongCostsNoCopy`, and for the other side `TestAPausedHolderCausesNoTail`. The simulation's checker no
longer excuses such a copy.
