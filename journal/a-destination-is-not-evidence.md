# A destination is not evidence

2027-01-05

Outside testing of 7e69a4a got wrong files with exit 0 in two ways, made root write outside a user's cache, and stole private
shards with their public base. The options below were compared by argument; only the chosen ones were built.

## Stamps

A [stamp](leaving-files-alone.md) was an attribute of the folder, so the folder's owner could write one for root.

| Option | Verdict |
|---|---|
| Sign stamps | Each user needs a secret, and so a home. Then the stamp may as well be there. |
| Keep every stamp in the caller's home | A container with a fresh home would hash everything at each start. |
| **The attribute if only the caller can write to the folder, and otherwise the home** | Chosen. Both places existed. |

On tmpfs a write through a mapping moves no time. Stamps are now proof only on a short list of filesystems. Elsewhere the pull
hashes a stamped file itself, which still spares the node a download if it has evicted its copy. Files without a stamp are not
hashed first, since a fine-tune has the same sizes, and would wait for that in vain. Lustre, GPFS and overlayfs are not on
the list, because I could not try the first two, and the last may lie on tmpfs. Of those that are, I ran only ext4.

## Links

`os.Root` on the named folder would not have been enough: the user can make that folder itself a link. And users rightly link
their own caches to other disks. So for root, one function opens every folder step by step, and refuses a link that leads out
of a folder which another user can change. Everything below is done through open folders.

## The proof of a private file

One range at a random place passes whenever it falls in the part that the thief knows. The same number of bytes is now up to 64
ranges, one in each equal part of the file. That always finds a differing stretch of a thirty-second of the file, which independent
places would miss one time in eight. It costs 64 requests, once for each file and site. A file that differs in less may still pass.
