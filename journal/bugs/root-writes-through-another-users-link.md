# Root writes through another user's link

Found by: a developer, while fixing a related bug.

**How it showed.** An ordinary user pulled a release, and the operator pinned it. Root then saved over the user's weights, as a container does
that has the user's cache mounted. `verify` found the pinned file destroyed. Other users' holds, and pods' volumes, changed with it. The developer
of [the first fix](root-saves-over-a-pin.md) found this, and listed it as a known issue.

**Cause.** A link counted as safe if its recipient could not write to it. But root can write to anybody's.

**Fix.** Only a read-only mount binds root. So a pinned file is linked only for volumes, which are now an audience of their own. Any other hold
is treated like a delivery to root: its link is the only one outside the store. Records of the old audience do not match, so a node copies its
exposed pinned files when it starts.

Protecting only pins that have no origin would cost less. But a pin is for the day on which the origin has gone, and nobody knows that day before.

**What was left.** Ordinary users' pulls still shared an inode with each other. [A third fix](one-link-for-each-inode.md) ends that.

**Cost.** None with reflinks. Without them, each pull, `path` or `run` of a pinned release copies its weights, and `pin` needs their size again if
anybody has a link. It exits 6 if there is no room, and `status` warns until there is. A hold beside a delivery or another hold of the same file is
a copy too, as is a volume beside either. A first pull or hold of an unpinned file is still a link, and any number of volumes share one inode.

**Tests.** `TestRootsWriteToAnotherUsersDeliveryReachesNoPinnedFile`, `TestRootsWriteToAnotherUsersFolderReachesNoHold` and
`TestVolumesShareOnlyWithEachOtherAndWithAPin`.
