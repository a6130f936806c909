# Room for a file that never comes

Found by: a tester of the fixes to delivery, on real daemons

**How it showed.** On a store with room for one of two additions, a pull of the evicted one evicted the other, which had no second copy, and then waited
with no source.

**Cause.** A node makes room for a whole file as it opens it, and only then tells the coordinator that it wants it.

**First fix, and what it broke.** The lookup said whether any one node had all the files. If none had, a pull that needed the room of a last copy exited 6.
That refused a pull of the part that a peer had, of files that were spread over several peers, and one whose holder was restarting. The answer could be five seconds
old, and came from the holder's memory and not its disk. Two patches for the room of a pull's copies then left it unmade when it was needed.

**Fix.** One rule replaces those. Before a pull by identifier evicts a last copy, for its files or for their copies, the fleet is asked afresh. Each node that knows
the identifier says which files it has whole on its disk, and the coordinator merges the replies. The eviction goes ahead once every chosen file is somewhere. Until then the
pull waits and says why, as it would with room to spare. Files with an origin or with keepers need no such question, and neither does evicting what the site has elsewhere.

**What testers then found.** With several files, the second one's search for room saw the wants that the first one's refusal had withdrawn, took the files for certain, and
evicted. Now nothing is evicted unless the pull still wants the file once the choice has been made (`TestAPullOfManyLostFilesEvictsNothing`). And two full nodes that pulled each
other's addition both heard that it was whole, and both evicted. A node now says that it lacks what it would evict, from before it asks, so at least one of them waits
(`TestFullNodesThatPullEachOthersAdditionDoNotLoseBoth`). Having the holder reserve what it had vouched for was the other way, but that would have held up its own next `add`.

**Cost.** A lookup by identifier looks at each file on the disk. A pull that evicts a last copy makes one more lookup, and one every two seconds while it waits.
A holder that has the files only as part of other releases is not found, so such a pull waits until room is made by hand.

**What is left.** A holder can still be lost after it has answered, up to the last byte. If the old file and the new one do not both fit, the old one must go before the
new one is whole, so no later question helps. The only other ways are to pass the quota, which a full disk does not allow, or never to evict an addition's last copy. Then
every store in a fleet that hands round additions would fill up for good, and that is what `pin` and `publish` are for.
`TestNoLastCopyIsEvictedForAnAdditionWhoseHolderFailsWhileItSends` is expected to fail.

**Tests.** `TestAPullThatHasNoSourceEvictsNothing`, `TestNoLastCopyIsEvictedForCopiesOfFilesThatHaveNoSource`,
`TestNoLastCopyIsEvictedForAnAdditionWhoseHolderFailsAfterTheLookup`, `TestAFullNodeGetsThePartOfAnAdditionThatAPeerHas`,
`TestAFullNodeGetsAnAdditionThatIsSpreadOverItsPeers`, `TestRoomIsMadeForACopyOfTheStoredPartOfAnAddition` and
`TestRoomIsMadeForACopyWhileTheRestOfItsAdditionIsAwaited`.
