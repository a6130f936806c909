# A slow disk cost a publish its second rack

Found by: an independent test of the fixes for publishing.

2027-01-09

**How it showed.** The other rack's only machine had syncs of 700 ms and a stalled link. `publish` exited 0 with both copies in one rack.

**The cause.** [An earlier fix](a-publish-passed-over-a-full-rack.md) had a keeper whose copy had stalled try a small write, and took a second without an answer for a failed disk. That write has two syncs.

**The fix.** The probe and its field are gone. The publish waits, names the machine, and says to mend it or stop its daemon.

**Not built:** a longer limit. The sync of a large copy shows no progress and holds up the probe behind it, so a healthy disk can pass any limit.

**Elsewhere.** A rack also stops counting if its disk returns errors, or answers no read of a small file for 30 s. That machine's copies then count as lost everywhere, and its `status` says so.

**The cost.** If writes hang on every machine of the other racks, publishing waits for the operator.

**The test.** `TestAPublishWaitsForTheOtherRackWhileItsCopyStalls`, in place of `TestAHungDiskMakesNoRack`.
