# A paused holder is alive

**How it showed.** The only holder of a release was stopped with SIGSTOP for longer than `--dead-after`, and the site fetched it again.

**The cause.** Silence was death, although the holder's kernel went on accepting the coordinator's connections.

**The fix.** Such a member becomes *dormant*. It loses its vote, its leases are written off, and nobody awaits its report, so a file that
it is not known to hold waits no longer than before. What it is known to hold is treated like [a suspect's](a-suspect-is-alive.md). It is
dead once its machine refuses connections or falls silent.

**What is left.** Only the coordinator knows who holds what. If that is replaced during the pause, its successor waits `--dead-after` once more
and then fetches again. The README lists this as a known issue.

**The cost.** Pulls of what only a paused machine holds wait for it, by name, or for `kettle give-up`.

**Tests.** `TestAHolderThatIsPausedForLongCostsNoCopy`, and for the other side `TestAPausedHolderCausesNoTail`. The simulation's checker no
longer excuses such a copy.
