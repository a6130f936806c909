# Holds on a full disk

Found by: the independent review of 068da50.

**How it showed.** On a full disk a stored release could not be held, although other releases could have been evicted. A deleted pod's
hold never ended, so the next pod found no room. After a reboot, a pod whose branch had moved was kept from starting by its own hold.

**Cause.** Room was made only for copies, and not for a hold's folders and record. Ending a volume needed a new record. And a volume's
hold lasts until its mount point is gone, also when it is not mounted and is being asked for again.

**Fix.** Each step of a hold that finds the disk full has a little evicted, and is tried again. An unchanged record is not written.
The end of a volume takes effect at once, and is saved when there is room; if the daemon restarts first, the driver ends it again.
A volume gives up its earlier hold when it has a new one, or sooner if there is no room for both.

**Tests.** `TestAHoldOfStoredFilesMakesRoomForItself`, `TestDeletingAPodEndsItsHoldOnAFullDisk` and
`TestAPodsOwnHoldDoesNotKeepItFromStartingAfterAReboot`.
