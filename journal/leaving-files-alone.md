# Leaving files alone

2027-01-05

A second pull onto another filesystem copied everything again, and 600 machines with one home would each have written
140 GB to the file server. A second pull onto the same filesystem wrote nothing, but made the node hash it all.

## Knowing that a file is right

| Option | Verdict |
|---|---|
| Size, or size and modification time | `touch -r` and root's edits put the time back, and the pull would report a wrong file as verified. |
| An attribute on the file | Writing it moves the change time, so it cannot record the change time. |
| Compare the bytes | Always right, and needs no record. Kept as the fallback. |
| **A stamp with the change time, among the folder's records** | Chosen. Git's index does the same. |

A second pull of 2 GiB, with everything in the page cache, one run each:

| | Before | Comparing | Stamps |
|---|---|---|---|
| Another filesystem | 515 ms; 4 GiB read, 2 GiB written | 465 ms; 6 GiB read | 26 ms; nothing read |
| Hard links | 497 ms; 2 GiB read | | 29 ms; nothing read |

The pull checks the stamps before it asks the node for anything, because the node's own check was half of the reading.
That broke two things which I had not thought of as the fetch's work. A repeated pull no longer counted as a use, so the
eviction test lost the wrong release. And the node no longer learned the identifier of a revision whose shards were
unchanged, so peers could not have pulled it. The pull now tells the node which files it has already.

The node's offer of a hard link also moves the change time, when it is made and when it is withdrawn. The pull
therefore removes an unused one itself, before it writes the stamp.

## One writer among many machines

| Option | Verdict |
|---|---|
| `flock` or `fcntl` locks | Lustre and NFS are often mounted with locks that reach only one machine, or with none. A frozen holder would stop everyone. |
| The site's coordinator | It cannot know which machines' paths are the same folder. |
| One shared draft, under a lock | If the lock fails, two writers spoil the file. |
| **A claim file with a heartbeat** | Chosen. It needs only exclusive creation. |

Waiters time a claim by their own clocks. They take over by creating the next number, not by deleting the old claim,
since all of them would delete it, one after another. A lock is still taken, only so that on a local disk a pull that
follows a killed one need not wait 15 seconds. The price is that a kill can leave a small hidden file until the next pull.

Five daemons on one tmpfs, and four with FUSE mounts of one folder that share no locks or attributes, wrote each file
exactly once. The FUSE test also found that such a server may make an unnamed file and then refuse to name it, which
failed the pull. No real NFS or Lustre has been tried.
