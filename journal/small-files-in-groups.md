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

## A second look: locks and garbage

The profile stayed flat, but Go's execution trace showed where the threads waited. In one second of a pull they spent 28 s on names in
the store's folder. In one second of a `path` they spent 194 s in renames between folders, of which a filesystem makes one at a time.

All figures are single runs on tmpfs. The machine's load was 100 to 200, so only CPU time and memory say anything.

| Change | Files | Before | After |
|---|---|---|---|
| Four fewer looks for missing names, each of which took the folder's lock | 20,000 | 23.0 CPU s in the receiver | 17.0 |
| A hold links an unnamed copy, and renames nothing | 20,000 | 11.2 CPU s | 7.2 |
| An addition's messages are read without a look ahead | 20,000 | 10% of its CPU time, all serial | 5.6% |
| Sorted listings are not copied and sorted again | 100,000 | 481 MiB in a member's pull | 411 |
| The catalog remembers the record that it wrote, and a large heap gathers down to 20% of garbage, not 50%; not measured apart | 100,000 | 411 MiB, and 674 in the coordinator | 326 and 536 |

A window of 1,024 files, 64 requests on a link, and all cores from the start each showed no gain in a pull from one peer.

**Large files beside the tiny ones** (dd48f3b0) gain a little. With 3,000 tiny files and one of 40 MB, the link was half idle until the tiny ones had ended. With a quarter of the rate and four times
the round trip, asking for the large one at once took a pull from the hub from 25.1 to 22.1 s. At full speed the noise was larger than any effect: 13.5 and 12.4 s with it, 11.3 and 15.2 without.
The tiny files' leases fill most slots, so the large file still gets little.
On 32 idle cores, in turn, eae645d3 took 11.1, 11.0 and 11.1 s from the hub with it, and 12.5, 11.4 and 11.4 without. From another site there was no gain: 12.2, 12.5 and 13.2 s, against 12.2, 12.4 and 12.9.

An idle file costs about 600 bytes in the core and the store, and an added one has two keys. That, and the listings, keep a member above 256 MiB.
