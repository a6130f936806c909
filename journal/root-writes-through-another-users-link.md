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

**What is left.** Ordinary users' pulls still share an inode with each other, so root's write to one changes the rest. The only cure without
reflinks is a copy for each user, which is what `--copy` gives, and the design asks that weights share the node's blocks. The immutable flag is no
cure: it needs a privilege that the daemon lacks, and users could no longer delete or rename their files. The next pull finds the change and repairs it.

**Cost.** None with reflinks. Without them, each pull, `path` or `run` of a pinned release copies its weights, and `pin` needs their size again if
anybody has a link. It exits 6 if there is no room, and `status` warns until there is. A hold beside a delivery or another hold of the same file is
a copy too, as is a volume beside either. A first pull or hold of an unpinned file is still a link, and any number of volumes share one inode.

**Tests.** `TestRootsWriteToAnotherUsersDeliveryReachesNoPinnedFile`, `TestRootsWriteToAnotherUsersFolderReachesNoHold` and
`TestVolumesShareOnlyWithEachOtherAndWithAPin`. `TestRootsWriteToOneUsersDeliveryReachesNoOtherUsers` shows what is left.
