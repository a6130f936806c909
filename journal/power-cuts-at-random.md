# Power cuts at random moments

8 January 2027

**The problem.** [The runs on separate machines](separate-machines.md) came before Raft, parts, standing orders, direct I/O and grouped syncs. Since then, the power had been cut
on a filesystem in memory, and on real ones mostly as a command ended. Nobody had cut it in the middle of all that a site does.

**The result.** 2,977 cuts, of 7,361 disks in all, lost nothing that had been confirmed and gave no wrong answer. They found one wait that never ended, which is cured.
The last 877 were on eae645d3, and the rest on earlier builds from 9d35e394 on. The author of the check wrote none of the product.

## The method

Each machine is a real daemon on a loop device of its own, with ext4 (1,495 cuts) or XFS (1,482). A cut freezes the daemon and its commands, shuts the filesystem down with no flush,
drops the machine's packets, kills its processes, and mounts the disk again under a new boot identifier. It comes in three kinds. As a control, 50 files were written with no sync:

| Just before the cut | Names left | Files wrong or missing, ext4 and XFS |
|---|---|---|
| Nothing | 0 | 50, 50 |
| Another program's `fsync` commits the journal | 50 | 50, 50 |
| That, and random ranges of random files are written back | 50 | 25, 30 |

The check is a script outside the project. It uses the command line, and reads the stored files before the daemon can repair them.

| What ran | Cuts | What had to hold |
|---|---:|---|
| Sites of 2 to 7 that publish whole, in parts and with `--keep`, unpublish, give and end orders, add, pull and pin, all at once | 440 | See below. |
| One of those commands at a time, with every machine cut as it ends | 431 | The same |
| Every machine is cut as an `add` or `publish` ends, and that one stays off, perhaps with another | 136 | No tag or identifier is denied, and "latest" is not old without a warning. |
| A new site's first start and publish | 507 | It forms by itself, the publish can be repeated, and no warning stays. |
| The first start after an upgrade from 1e4ae05 | 288 | Also, the old pin, addition and tag are whole. |
| A pull of one file of 2.08 GiB, from the hub or a peer | 228 | The node holds what it had reported, and its last attempt fetches no more than the rest. The hub is silent until it has shown that, and so in half the cases is the peer. |
| An `add` or `publish` of that file | 119 | Each keeper's disk has it, and removing it frees the room. |
| 500 small files, by `pull`, `path` and `add`, to the same disk, another, or the hub's cache | 722 | Each file that was reported is there, and none is partial. |
| Four machines that share a cold download | 106 | Every pull is right, and nobody counts a wrong piece. |

The busy sites lost every machine 148 times, most voters 60, a release's keepers 55, and the coordinator, the leader or any one 86. Another 91 cuts came during the recovery from the last.
Meanwhile, readers pulled and listed tags, and tried to bind taken ones. Afterwards:

- Each keeper that `publish` had named had the bytes on its disk, and so had each machine that had added, pinned or delivered something.
- The tags and orders were the confirmed ones, with the tags in order. 2,163 tries to rebind a tag were refused, and none succeeded.
- After `gc` had dropped all cache, everything pulled with the right bytes, each release had two keepers, each order was met, and `verify` found nothing.
- The 1,420 commands that a cut had interrupted were run again, and succeeded.
- Nobody intervened. A new publish ended 0.7 s after the last daemon was started, at the median of 684 recoveries, and 2.8 s at worst. The host's load was often over 100.

## What it found

**Parts could not be published again.** The cut came after the tag was bound, and before the keepers had saved their promises, so no command had exited 0. `gc` then took the copies before repair had adopted them.
`status` advised publishing the same files again, but parts of a bound tag only waited for keepers. That ended three of the first five long runs, after 6, 14 and 15 cuts. Wiping both keepers showed it too, with no cut.
7b791b58 cures it, and it did not return in the busy sites' next 337 cuts.

A tag in that state has only cache behind it until repair starts. When `gc` waited, all 33 pulls of such tags succeeded.

Two costs, neither of which breaks a promise:

- **A download that resumes does not use direct I/O**, since only a new file is prepared for it. The first runs therefore tested little of it. Later ones cut each download once, and 68 cuts in all met a direct descriptor.
- **A cut of every holder costs about the last second.** That was 1.00 to 1.40 copies from the origin for a download of four seconds. Cutting one to three of the four cost 1.00 to 1.21.

One more run failed by the check's own error. It pinned a release after a pull that had found its files in the folder, and so had not refilled the store. `pin` exits 5 then, as documented.

## Would it see a missing sync?

Four builds each lacked one.

| Left out | At first | After the changes below |
|---|---|---|
| The sync of a file's pieces | Found | |
| That of the table | Found, after 5 cuts | |
| That of a record | **Missed** in 14 cuts on XFS | Found after 4 on ext4; **missed** in 27 on XFS |
| The `syncfs` of a group | **Missed** in 40 cuts on XFS | Found after 1 on ext4; **missed** in 22 on XFS |

The guess was that in a busy site one command's `syncfs` covers for another's missing sync, and that on a busy host Kettle seldom chooses `syncfs`. So the runs of one command at a time were added, and
the daemons were shown a host with no dirty pages. The guess is not confirmed: XFS still hid both, for a reason that was not found, and ext4 had not been tried before. For those two syncs, only the runs on ext4 are evidence.

## What it does not show

- A loop device has no cache of its own, so no write that reached it was lost, reordered or torn within a block.
- All machines shared one kernel and one clock, and were in one site.
- No read-back used direct I/O, which takes a release that is larger than memory.
