# A pod got another tag after a reboot

Found by: an independent test of the volume driver.

2027-01-10

**How it showed.** A pod of `team/m` that had v1 was given v2 after a reboot, with no error. That took one flipped bit in the held folder, or no fault at all if the volume named the release's only file.

**The cause.** The driver mounts the old folder again if that is intact, and otherwise looked the name up afresh. A pull that names a release's only file returns the file's identifier, which the folder's never matched.

**The fix.** A folder that is not intact is pulled again by its commit, which repairs it. If that version has been withdrawn, the pod gets NotFound. The folder is also compared with the identifier that the daemon has for the hold, so existing records need no change.

**The tests.** `TestAPodWhoseFolderIsDamagedGetsItsOwnTagAfterAReboot`, and a new name in `TestAPodKeepsItsReleaseAcrossARebootByAnyName`.
