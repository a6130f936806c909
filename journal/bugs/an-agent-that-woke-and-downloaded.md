# An agent that woke and downloaded

Found by: the author of the fix for a downloader that is silent before its first byte.

**How it showed.** A machine was paused while it waited for the headers of a URL without an ETag. Another was sent in its place, and began the download.
The first woke, and downloaded the file too.

**The cause.** An agent went from the headers to the download by itself, and is not told when it has been replaced.

**The fix.** It asks the coordinator in between, which lets one agent download at a time, and from then on waits for that one through its silence.
Only a member that has had that leave claims the download at a new coordinator. To check for a pause instead would have missed a cut.

**The cost.** One round trip in the site before each such download. `Lookup` and `LookupProgress` have a new field.

**The tests.** `TestAnAgentThatPausesBeforeItsDownloadCostsNoCopy` and `TestOnlyThePresentAgentMayDownload`.

**Still open,** as a tester of this fix found. If the downloader is the coordinator and is paused, its successor sends another. The leave would have to be copied to the
replicas, which has not been tried. `TestADownloadingCoordinatorThatIsPausedCostsNoCopy` shows it.
