# Checking copies by their tags

10 January 2027

## The problem

A pull that finds its files in place must read them from the disk, and so must one that has made a copy or a reflink. The command hashed them, since only the daemon has the key of the
[tags](tags-for-the-read-back.md). That cost 1.2 CPU seconds a GiB on Zen 3. A copy of one large file on tmpfs also ran on one thread.

## Options

| | Verdict |
|---|---|
| The command keeps tags of its own in the folder's stamps | It would have to read a hard link at its first delivery, and whoever can read the key can fit a change to it. Not built. |
| The daemon hands out its key | Then any user could. Not built. |
| **The command passes the descriptor, and the daemon checks** | Only a yes counts. After any other answer the command hashes, so it needs no daemon that has the file. |

The daemon reads only from local filesystems, with readers that are bounded for each user. It closes the descriptor before it answers, since the command may go on to look for writers.
How long a check takes shows which pieces are right, which would let a user test guesses at a private file. So only the operator may ask about those, and other users still hash gated models.

## The result

6 GiB on tmpfs, on 32 idle Zen 3 threads. CPU is in seconds a GiB, for the daemon and the command.

| | Before, s | CPU | After, s | CPU |
|---|---|---|---|---|
| In place, 16 shards | 0.33, 0.38, 0.41 | 1.26 | 0.18, 0.23, 0.24 | 0.63 |
| In place, one file | 0.35, 0.44, 0.37 | 1.22 | 0.16, 0.24, 0.22 | 0.67 |
| A second folder, 16 shards | 2.01, 0.78, 0.80 | 1.76 | 0.59, 0.67, 0.65 | 1.48 |
| A second folder, one file | 2.13, 2.11, 2.26 | 1.19 | 0.59, 0.54, 0.59 | 1.19 |

The last row is mostly the gain of another change: stripes are now read side by side, straight into the copy's [huge pages](one-file-from-many-cores.md). The 2.01 was a first use of cold memory.

The store's readers were counted from `GOMAXPROCS`, which the governor has lowered to one by then. So every daemon checked with 16, whatever its machine. They now follow the cores.

## Gathering

A check [waited 25 ms](a-head-start-for-a-publish.md) for jobs that start together.

| 6 GiB on tmpfs, seconds | One `run` | Eight `path` at once |
|---|---|---|
| Wait 25 ms | 0.212, 0.206, 0.207 | 0.22, 0.24, 0.21 |
| No wait | 0.186, 0.178, 0.180 | 0.26, 0.27, 0.33 |

On ext4 the eight took 1.3 to 1.5 s for 3 GiB either way. A delivery now waits until no other has come for 6 ms, and for 30 at most.

With that, eight took 0.18 s, against 0.23, 0.17 and 0.18 at 53a59376. But one `run` took 0.19, 0.18 and 0.17, against 0.16, 0.17 and 0.18. I blame the read-back's
[queueing to shed its pages](one-file-from-many-cores.md#faults-and-resident-memory), which has since been undone, and have not timed that.
