# Root saves over a pin

Found by: the independent review of 068da50.

**How it showed.** A training job, running as root, saved over the weights that it had pulled or added. That destroyed the pinned
release, whose hub no longer had it. It also changed the read-only folder of another of root's jobs, whose endpoint served the new bytes.

**Cause.** All links for root counted as one audience, as if it made no difference which of its files root changed. A pin was only a
note against eviction.

**Fix.** An inode that its recipient can write to has one link outside the store. A pinned file has none of that kind: `pin` copies the
inode if need be, and later deliveries and additions respect it. Since root may have written before the pin, `pin` also hashes. A link
is no longer made while someone has the file open for writing. Giving root only copies would have been simpler, but would double the
space of the commonest case, one pull by root on ext4.

A job can still save over its own folder. Its endpoint therefore checks each piece before it sends it, as the daemon's does, and leaves
a bad one to the daemon.

**What was left.** Root could still write through an ordinary user's link. [A second fix](root-writes-through-another-users-link.md) keeps that
from pins and holds.

**Cost.** Without reflinks, root's second delivery or hold of a file is a copy, and so is each of a pinned file. Pinning what root has
pulled takes its space again. `pin` reads the whole release.

**Tests.** `TestRootsWritesReachNoPinnedFile`, and the others in `tests/delivery/overwrite_test.go`.

The other keys of a pinned file follow it to its own inode (`TestTwinsFollowAFileToItsOwnInode`).
