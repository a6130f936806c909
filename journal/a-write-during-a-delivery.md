# A write during a delivery

2027-01-05

One [random trial](random-trials.md) in about 8,000 had a pull exit 0 with wrong bytes. Root had written through its hard link
after the node's hash, and put the modification time back; the pull compared only that and the size. Holds did the same. The
endpoint checks each piece as it sends it. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Hash whenever the change time has moved | Every link moves it, so every pull of weights would pay. |
| Account for our own links | The pull's rename moves it too, in another process. |
| Watch the inode with inotify | The watch would have to pass from the node to the pull without a gap. |
| **Hash a copy if the change time has moved, unless the recipient has a link** | Chosen. A link keeps other audiences out. |

That needed one more rule, since a writer could delete its link in time: an audience is chosen only for an untouched inode.

With a real daemon on ext4, root overwrote the end of a 1 GiB file while a user copied it. Before, the pull said "Verified".
Now it starts over, and waits for the piece. With nobody writing, one run each, in seconds:

| Pulls side by side | Wall before | After | The pull's user CPU after |
|---|---|---|---|
| Root alone, by link | 0.06 | 0.07 | 0.01 |
| Four users, by link | 0.07 | 0.07 | 0.02 at most |
| Two users, `--copy` | 0.83 | 0.70 | 0.03 at most |
| Root and a user; the one who must copy | 0.60 | 1.56 | 0.89 |

The last row is the price: the other's new link cannot be told from a write. Reflinks were not measured.
