# Knowing that nobody else wrote to a download

2027-01-04

Chunks are hashed on their way to the disk and not read back, which is what keeps the tail short. The hashes
therefore stand for the file only if nobody else writes to it. The node compared the inode's change time before
each of its writes with the one it saw after the last. The docs called what that misses "a write at the same
moment as one of the node's own", as if it were a freak.

It is not. At full speed the node is inside a write most of the time. Reading the seal again turned up a second,
wider gap: the last look came before the wait for the whole-file hash and the sync, and the stamp that later
deliveries compare with was taken after them. A test that writes seven bytes from inside the node's own write had
the file sealed, wrong, under the right digest. It takes root or the daemon's own user, but a stray `dd` is enough.

| Option | Verdict |
|---|---|
| Hash everything again at the seal | Exact, and the very tail that [the chain](whole-file-hash.md) exists to avoid: a file larger than memory comes off the disk once more. |
| Hold a write lease during the download | Exact, but whoever opens the file blocks until the daemon answers, for 45 s if it is paused, and one reader ends the lease. |
| inotify's `IN_MODIFY` | Fires for the node's own writes too, and does not say whose they were. |
| inotify's `IN_OPEN` | Cannot tell a writer from a backup, which would cost a pass. |
| **`IN_CLOSE_WRITE`, and a read lease for an instant at the seal** | The first reports writers that have left, since the node's own descriptor stays open. The second is refused while any writer remains. Readers trigger neither. |

Only the last was built; the others fail on paper. It costs one watch for each file and nothing for each write. A
positive answer is not an error, only a reason to hash again.

Where the kernel grants no inotify instance, the file is hashed again. The first version (`4f8c997`) fell back on the
change time instead, to spare that pass, and I thought the case remote. Within half an hour the new test failed on a machine
where a thousand daemons had taken all the instances. A limit that has run out may cost time, but not the answer.

An independent check then wrote into parts at full speed. Opening and closing, keeping open and mapping were all caught, 96 times
of 96. But `truncate(2)` takes a name and no descriptor, and 8 of 16 tries had a file delivered with a hole in it. Now a wrong size after
any of the node's writes counts as meddling, and so does a hole at the seal. What is left needs aim to the microsecond: cutting less than
a block and growing it back within one of the node's writes, or hiding a write there and closing the file between the seal's two questions.

A wrong turn: making `Verify` evict the cache first, so that it reads the medium. If it was the cached copy that had
gone bad, the eviction heals it, the disk looks innocent, and the site goes off to repair a claim that was right.
