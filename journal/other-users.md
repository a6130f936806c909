# Serving other users: hard links and URLs

2027-01-04

A daemon with its own user has rights that its callers lack, and lacks some that
they have. Both showed up as soon as two users were involved.

## One copy

With `fs.protected_hardlinks`, the default on most systems, only a file's owner can
link a file that is read-only. On a disk without reflinks every other user's pull
was therefore a second copy.

- **The daemon links into the caller's folder.** It would need the right to write
  everywhere, and would have to check the caller's rights by hand.
- **Give the file to the caller**, or make it writable. Then one user can change
  everybody's copy.
- **A symbolic link into the store.** Eviction breaks it, and the store would have
  to be open to all.
- **The daemon links, and the caller renames.** Chosen. `rename` asks for the right
  to write both folders, and nothing of the file. Each side uses its own rights.

The folder between them is made for one call, with a random name under a parent
that cannot be listed. The first idea was to pass its descriptor, which needs no
secret. But a rename cannot cross mounts, and a hardened systemd unit sees its data
folder through a mount of its own. So the caller gets a name, and opens it in its
own view.

A caller can move things into that folder, including a folder of its own with
root's files below it. A recursive clean-up would delete those on its behalf, so the
daemon only unlinks, and leaves what does not go.

## URLs

`kettle pull URL` let any user read whatever the daemon could reach.

- **Refuse private addresses.** Internal model servers are the main use of bare
  URLs, and a firewall that tells users apart also covers public addresses.
- **Let the caller download.** Leases go to any node that wants the file, and the
  data would rest on a user's word.
- **Ask the kernel who is calling.** Chosen. Root and the daemon's user gain
  nothing from the daemon, so they are free, and one person's machine needs no
  setting. Others get the origins that the operator lists.

Checking the URL once is not enough: an allowed server can redirect, and can wait
until after the lookup to do so. The mark of a confined caller is part of the
target, so it reaches every hop of every range, and keeps such a caller's lookup
from being shared with root's.
