# A holder of what it had removed

Found by: a tester of the fix for paused holders, on real daemons

**How it showed.** The coordinator ran `kettle rm` on the site's only copy, and was paused at once. Pulls of the file then waited for it, by name, for as long as it was paused.

**Cause.** The replicas name a holder of each file, so that a paused one is not forgotten. They heard of a removal only at the next tick, after `rm` had ended.

**Fix.** The coordinator tells its replicas of a removal at once. After `rm` or `gc` the node sends a `Checkpoint`, which comes back when every replica has confirmed.
Only then does the command end.

**What is left.** An eviction does not wait, so a pause within its round trip has the old effect. So has a removal on a machine that is cut off, and is then paused.
The pull names the machine and the way out. `TestAPausedMemberIsNotCreditedWithAFileThatItHasJustEvicted` is expected to fail.
The only cure is to announce an eviction, wait for the replicas, and then delete. That was worked through and not built: a machine that is cut off could then free no room, which
would stall plain use to close a window of one round trip.
Nor would it end one wait. A machine that is paused before the replicas have heard would still have the file, and pulls would wait for it just as long.
The others have received the same messages whether it has evicted the file or not, so any rule that spares them this wait costs a copy beside every paused holder.

**Cost.** A new message. `rm` and `gc` take two round trips longer, and up to 5 s on a machine that has no coordinator.

**Tests.** `TestAPausedMemberIsNotCreditedWithAFileThatItHasJustRemoved`, `TestARemovalWaitsForASlowReplica`, and `TestACoordinatorThatIsPausedRightAfterRmHoldsNobodyUp` on real daemons.
