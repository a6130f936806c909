# A copy over a link

Found by: a tester of the fixes to delivery, on real daemons

**How it showed.** Once [an inode had only one link](one-link-for-each-inode.md), eight ranks that pulled into one cache together often exited 6 on a disk with
room for one copy. Two users' private link could be replaced by one's copy. And a second user's copy made no room: it exited 6 beside evictable files, or
went past `keep-free`.

**Cause.** The second caller was refused a link while the first one's was still on its way, so it found nothing at the path, and copied. The room was
reckoned as if all weights would be links.

**Fix.** A link's name in `handoff/` says which file and folder it is for, and the node holds back its refusal until such a link has been placed or dropped,
for up to 15 s. A pull tells the node of every file that is new to its folder, and the node makes room for those that it will not link. If other pulls change
that meanwhile and the room runs out, the pull reckons once more.

A second tester found that a suspended pull was waited for once for each file, and that no room was made for a copy which replaces a file. A call is now
waited for only once, and the second reckoning counts what has failed to fit.

**Cost.** A pull that is suspended holds up others into the same folder for 15 s. A copy of stored weights now respects `keep-free`.

**Tests.** `TestASuspendedCallersLinksAreWaitedForOnce`, `TestRoomIsMadeForACopyThatReplacesAFile`,
`TestPullsThatStartTogetherIntoOneFolderNeedRoomForOneCopy` and `TestRoomIsMadeForASecondDeliverysCopy`.
