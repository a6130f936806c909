# One check for a copy

2027-01-08

## The problem

At 1e4ae05, 60 cold nodes took 1.11 times their floor and 10 at 2 Gbit/s took 1.37, where d29f215 took 1.01 and 1.03. All of it came
after the last piece. The daemon read the file back, and the command then computed both of its hashes again on one core, since on tmpfs a
write through a mapping moves no time. Each copy was hashed the same way, from the page cache. Holds, `add` and `publish` took one file at a time.

## What was done

Each row is 2 GiB in 16 shards on tmpfs and eight shared threads of an AMD EPYC, by `kettle-lab speed`: the median of three runs, in turn.
Both builds have [tags](tags-for-the-read-back.md).

| Work | Change | Seconds | CPU-s/GiB |
|---|---|---|---|
| A late machine | No second read at the pull's end | 1.76 to 1.32 | 5.2 to 3.9 |
| A second pull | That, and only the pieces root, on all cores | 1.05 to 0.57 | 3.5 to 2.0 |
| `add` | 32 files at once; the original is compared by its tags | 4.27 to 1.43 | 3.6 to 3.2 |
| `publish` | The same | 5.40 to 2.55 | 8.1 to 6.9 |

**The pieces root** fixes a file's content as its identifier does, so the serial SHA-256 adds nothing to the check of a copy.
Tags would be cheaper, but their key never leaves the daemon.

**A copy is now read back from its disk.** Before, the cache answered, so a disk that stored a copy wrongly went unseen. That costs time: on ext4 a second
pull took 1.58 times `cp` and `sync` on an idle machine, and 1.11 before on a busy one, one run each. Leaving out the daemon's own check when the command will
copy would win back one of the three reads. It was not built.

**The last look** needs to know that nobody wrote to a file after its check.

| Evidence, where times are none | Verdict |
|---|---|
| Hash again | The whole release once more, at the end, in every container whose folder is on an overlay |
| Hold a read lease | Exact, but a writer blocks for 45 s while the pull is suspended, and only a file's owner may take one |
| The access time | `noatime` and `O_NOATIME` defeat it |
| inotify's `IN_CLOSE_WRITE` | The pull's own draft fires it, or else the watch begins after the file has a name |
| **inotify's `IN_OPEN`, from before the file has its name** | Chosen. Nobody maps a file without opening it. A mere reader costs a hash. |

Only the last was built. Where there is no watch, as on a network filesystem or past 128 pulls of one user, every file is hashed except the one that was
placed last. That one has only just been read, and reading it again would only move the moment after which a write goes unseen.

## Pipelines

| Design | Result |
|---|---|
| A copy with a reader and a writer on two cores, until 26f74d79 | On 32 idle threads, 16 shards took 0.66 s and 3.7 CPU-s/GiB, against 0.59 s and 3.0 on one goroutine each. One file gained 6%. |
| The read-back through mappings, in `BenchmarkReadBackFromMemory` of d408f995 | 7.2 GB/s with windows of 1 MiB and 8.5 with 16 MiB, against 15 for reads |
| The endpoint by tags, one stream | 0.97 to 0.89 s a GiB |
| The same with an `io.Pipe` to the sender, in 24026a29 | 1.09 to 0.99 s in a later run. Each side slept after every span. |
| **The same with eight spans queued** | 0.73 s, or 1.11 times `sendfile`. Only eight responses at once get a queue, so slow clients cannot tie up memory. |
| `add` on one core a file when there are many, in 2e494e21 | 1.21 s for 3 GiB on 16 threads against 1.16, with 6% less CPU and 67 MiB in place of 101. Removed. |

## Small files

In a pull of 4,000, half of the command's CPU went into walking from the root to each file's folder, five times a file, and one lookup was quadratic.
Sharing open folders and placing 64 at once took a late pull on ext4 from 10.7 to 7.7 s and a second pull from 10.2 to 7.1, on two cores of a busy machine, one run each.
`add` showed no gain from borrowing descriptors ahead: 14.5 and 18.9 s, with the disk shared. The daemon's profile is flat, at about a millisecond of
CPU a file, for a ledger, several names and their syncs. Going much further needs small files stored together.

## What is left

Ratios to plain tools by `kettle-lab speed`, for 16 shards / one file. Misses are in bold.

| | tmpfs | ext4 | XFS | Target |
|---|---|---|---|---|
| `add` | **4.1** / 1.2 | **1.6** / 1.1 | **1.9** / 1.2 | 1.5 |
| `publish`, with both copies on one disk | **6.9** / 2.0 | **4.1** / 2.3 | **4.8** / **2.54** | 2.5 |
| `path` | 0.5 / 0.7 | 0.9 / 1.19 | **1.22** / 0.8 | 1.2 |

The tmpfs column is one or two runs of 8 GiB / 2 GiB on 32 idle threads, of builds from earlier that day. The others are medians of three runs of 1.5 GiB on eight shared
threads, with `add` still on one core a file. On eight threads, one run of 16 shards had given 18, 7.8 and 2.3 for `add` before, and 21, 9.6 and 13 for `publish`.

On tmpfs and eight threads, `path` takes 0.33 CPU-s/GiB against 0.51 at 1e4ae05, and eight at once 0.84 against 1.76. A successor with 2% changed takes 0.44 s a GiB against 0.75.
50,000 small files take 25 s from a peer and 18 s to add, which is 15 and 11 times `cp`, with a daemon of 339 and 477 MiB.

Many shards are bound by the CPU: `add` does the work of both references, and then hashes the leaves and reads both files again. `publish` makes its second copy only after that.

One idle run each gave 1.029 for `cold-60`, 1.057 for `line-rate` and 1.116 for `site-1000`.
The cold rows put 60 to 1,000 machines on one, and they all read their file back at the same moment. With 200 nodes, half of the CPU in the tail was
that check: a third of it the tag, a third the copy, and a third finding and activating 4 KiB pages. Even at 100 GB/s, the 30 GiB of `cold-60` take 0.32 s,
or 1.6% of its floor. So 1.01 is out of reach on one machine while the check follows the last piece. A machine of its own needs 20 ms.

Two guesses were wrong. A pull that follows its site's start waits up to 0.3 s for the namespaces, and `add` waits 0.3 to 0.55 s for the site to hear of it. I
took both for fixed pauses between retries. Backing off from 10 or 25 ms changed neither: 0.08 s at the median of 14 runs either way, and 0.32 against 0.38 s.
