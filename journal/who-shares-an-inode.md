# Who shares an inode

2027-01-05

Every delivery was a hard link to the node's copy, with mode 0444, on the theory that read-only is enough. Trying it as
a training container would showed otherwise. Root saved over its `config.json` and changed another user's copy of
another repository. Root saved over a delivery and destroyed the original that had been added. Private weights arrived
readable by all under umask 077, and a setuid file could be linked into a user's folder.

These are one mistake: links share content and permissions, and nothing asked who held the other links. The rule is now
that all outside links of an inode belong to one audience, and whoever does not belong gets a reflink or a copy.

| Option | Verdict |
|---|---|
| Always copy for root | Simple, but root is the usual caller, and 140 GB is a minute or more and the space twice. |
| The immutable flag | Stops root too, but needs a capability that the daemon lacks, and forbids making or deleting links. |
| Keep a second stored copy for the second audience | Three users after root would share one copy instead of making three. But the store would hold two inodes for one key, and hashing, repair and eviction would all have to know. |
| The audience in the inode's mode | Root's public weights must stay readable by all, so there is no bit to spare. |
| The audience in an extended attribute | Setting one needs write permission, which the node has given up, and some filesystems have none. |
| The audience in the ledger's header | Older versions would take the header for damaged. |
| **The link count, and a small file beside the data** | Chosen. The count says whether anyone holds a link, also after users delete theirs. The file says who. |

Only the last was built. A missing record means "unknown", and nobody joins unknown links. That one default covers
added originals, data folders of older versions and records lost in a power cut, so none needs code of its own. The
exception was a delivery that is then added: it is an original with a record, so adding deletes the record.

My first plan let the pull link the descriptor itself when the node said that it might. Between that answer and the
link, the count still says that nobody holds the file, so a second caller can choose another audience. Now the node
makes every link, under the same lock as the decision. A pull that cannot use links says so first, or its unused links
would make other users copy.

Two things were not obvious. The daemon's own user owns the inode and can make it writable, so it is treated like root.
And `chown -R` on a delivery is common in containers: it gives away the node's own inode, and the node could no longer
read a private one. The ACL therefore names the node's user too, and data that the node cannot open is fetched again.

The cost is that whichever of root and the ordinary users comes second makes copies, on a disk without reflinks.
