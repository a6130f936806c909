# A paused holder that was forgotten

Found by: the author of the fix for paused holders, in the simulation

**How it showed.** A file cost two copies beside a paused holder, if the coordinator and its replicas restarted together, or if the file's other holder died with the coordinator.

**Cause.** Only the replicas' copy said what that member held. It was in memory, and named one holder of each file, usually the first.

**Fix.** A silent member whose machine holds a probe open counts as paused, and is named before any other holder. The coordinator and its replicas save the part of their copy that names
such members in the file `paused`, and hand it to each new coordinator.

A record that is too old would make pulls wait for a machine that no longer has the file. So a node drops it when it has no copy or nobody is absent. A coordinator ignores it for
a member that has reported or that a copy in memory covers, and [from a node whose roster is not the latest](an-old-record-of-a-pause.md).

**What is left.** It takes about two seconds to find that a member is paused, and a fault within that time has the old effect: `TestAHolderThatIsPausedAsItsSiteRestartsIsRemembered` is
expected to fail. Saving every holder all the time would close that, but every download and every `rm` would then have to wait for four disks.

The record has since [gone to every member](every-member-remembers-a-pause.md), and names every paused holder.

**Cost.** Two fields of `ReplicateBudget`, and a write on four machines when a holder is paused or wakes.

**Tests.** `TestAPausedHolderIsRememberedThroughARestartOfItsSite`, `TestAPausedHolderIsRememberedThoughTheOtherDiesWithTheCoordinator` and
`TestWhatAPausedHolderHasIsKeptOnDiskUntilItIsBack`.
