# Kept or cache

2027-01-08

## The problem

An addition was cache, and also the only copy of something. On a machine with a quota of 25 MiB, two ordinary pulls of 10 MiB evicted
a 10 MiB addition whose original had gone, kept a file that the hub still had, and said nothing. No fault was needed.

The rule until then had been that no eviction may be in vain. That took a forecast of a pull's peaks, a search of the fleet before a pull
by identifier, promises of quota, reservations on a publish's second machine, and a wait to see whether a file was still being written.
Four known issues were ways around those, and none of it helped when the pull succeeded.

## Options

| Option | Result |
|---|---|
| Evict additions after all other cache | Not built. Disks are always full, so it only postpones the loss. |
| Keep each on two machines | Not built: that is `publish`. |
| Keep it where it was added, until `rm` | Chosen. Eviction then costs only time, so all the rules above could go. |

What each part costs and gains, on ext4 without reflinks, with the machine busy:

| Change | Before | After |
|---|---|---|
| `add` copies a read-only original, and no longer links it: 1 GiB, three runs | 1.39 to 1.45 s, no blocks | 2.03 to 2.66 s, 1 GiB. A write to the original no longer reaches it. |
| Room is reserved before an import | The store passed its quota by the addition's size | It stays within it |
| Inodes are counted: eight releases of 20 files on a disk of 380 inodes | Exit 6 | All are pulled |
| No forecast of a pull's later files | A pull of over 384 files that could not fit evicted nothing | One to another disk may evict cache before it comes to a file that cannot fit. All others reserve their files first. |

An addition of 20,000 tiny files took 83 s under a limit of 1,024 descriptors, and its `rm` 28 s. Both go one file at a time, with
several syncs for each. Its record takes 16 MB in its two copies.

## Smaller decisions

**One record for each pin or addition.** One file for all needed an overwrite in place to unpin on a full disk, which a disk that
copies on write refuses. It would also be rewritten whole at each `add`. Deleting a record needs no room.

**A pin has exact files.** Files of the same commit that are pulled later are cache, and `ls` says so. Letting them join would need the
record rewritten at each delivery, or leave a window in which `verify` did not know of them.

**Hashing before the copy is the exception.** A file that is stored already needs no room, but only a hash shows that. Successive checkpoints
have equal sizes and a store is always full, so hashing whenever a size matched would read every addition twice. It is done only after a refusal.

**Which earlier additions become kept.** Format 2 marked a pulled copy of an addition exactly as it marked the original, and format 1
marked neither. Keeping all would fill every machine of a fleet that ships its checkpoints by `add`. But `add` also stored each file of up
to 64 MiB under its name in git, and a pull did not. My first thought was that this was proof. It is not, since `gc --unused-for` could remove
just that second name. So a copy counts as pulled only if it also has no file that is dated before its listing. All else is kept.

## Wrong guesses

- I expected the command's own check for a changed folder to be harmless where it was, after the node had finished. It would have left a
  kept addition whose identifier nobody had seen. The node now asks before it keeps, as for a publish.
- I expected to use no twin whose inode has a link that the store does not know. An import's own temporary name is such a link, so a file
  that was open got stored twice.
