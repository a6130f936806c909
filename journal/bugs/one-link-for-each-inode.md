# One link for each inode

Found by: the author of the fix for [root's write through another user's link](root-writes-through-another-users-link.md)

**How it showed.** Two ordinary users pulled a release on ext4. Root saved over the first one's weights, as a container does that has her cache
mounted. The second user's weights changed too, long after his pull had said "Verified".

**Cause.** Users who cannot write to an inode all got links to it. But root can write through anybody's.

**Fix.** An inode has at most one link outside the store, except for read-only volumes. Whoever comes second gets a reflink or a copy, even if it is
the same user with another folder. Users who pull to one path, as in a team's cache, still have that one link in common, and each is added to its ACL.

The immutable flag is no cure: it needs a privilege that the daemon lacks, and users could no longer delete or rename their files.

**Cost.** None with reflinks, or for a first pull. Without them, each further delivery of a file takes its space again, and a minute or more for 140 GB.
Links that an earlier build has made stay shared until the next pull into their folder. A reviewer saw that a stamp hid them from that pull, so
none counts for a file with more than two links.

**Tests.** `TestAStampKeepsNoLinkThatAnotherDeliveryShares` and `TestRootsWriteToOneUsersDeliveryReachesNoOtherUsers`.
