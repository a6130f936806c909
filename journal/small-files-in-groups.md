# Small files in groups

2027-01-08

A release of 50,000 small files took 15 times as long as `cp`. On tmpfs, where a sync is free, 100,000 still took 27 s to add and
29 s to pull from a peer, against 3 s for `cp`. So syncs were only half of it. A daemon spent about 0.8 ms of CPU on each file.

| Cost for each file | What replaced it |
|---|---|
| A ledger: a second file, with its own sync and rename | A file of up to 256 KiB has none. Its key can check it, so its header goes in one index, which may be lost. |
| An fsync, with a commit of the journal and a flush of the disk | Files that wait together share a `syncfs`. |
| Opening a stored file in the node's loop, only to check it | It is read and checked directly. |
| Three round trips to borrow it from the command | Files are borrowed in batches. |
| Walking down to its folder, and listing that if the name was not ASCII | Folders stay open, with their listings. |
| Decoding the catalog's record six times for a pull, and encoding it four times | A long record is decoded once. |

## Sharing a sync

`syncfs` alone is weaker than `fsync`: it need not flush the disk's cache, and does not say which file failed. So a group follows it with
one `fsync`, and each file then collects its own write errors. This is done only on ext4 and XFS. Callers see nothing of it: a
sync still returns only when that file is durable, so the order of syncs and renames is as it was.

`syncfs` also waits for whatever other programs have written, which on a training machine may be a checkpoint. The first guard allowed it only
while the machine had under 256 MiB unwritten. It never did on a busy machine, since the kernel counts all disks together. Now a run of
files starts with `fsync`, and tries `syncfs` once it has spent as much as that could cost. A few small files never wait for it.

## What did not help

- **512 files at once.** The threads spun on the locks of the store's folders. 256 are as fast.
- **More requests on each link.** A small file waits 66 ms between its sender opening it and its arrival, with 16 requests out. Asking for
  more saved about an eighth of the daemons' CPU, and no time beyond the noise of a busy machine.

## What is left

Each file is still a swarm of its own, with a want, a bitfield and a request. A pull from a peer takes about 150 system calls
for each file on the two machines together, and the coordinator's memory grows with the number of files. Removing that needs one
swarm for many files, which changes the protocol.
