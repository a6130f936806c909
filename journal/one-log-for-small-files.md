# One log for the daemon's small files

2027-01-10

## The problem

A review of the design counted four ways to put a checksum on a line, and three logs with their own code for torn writes and full disks.

| File | Its line | Full disk | Filesystem |
|---|---|---|---|
| `names/table` | `CRC JSON` | zeros at the end | passed in |
| `roster` | `TEXT`, a tab, `CRC` | a spare file | the machine's |
| `access` | `TEXT #CRC` | marks | the machine's |
| `loans`, `paused` | `CRC JSON`, by a second function | none | the machine's |
| `receipts` | no checksum | none | the machine's |

Only the first could run on the filesystem that loses power on demand, so the roster and the log of access had no test of a power cut.

## Options

| Option | Why not |
|---|---|
| Make each a `record.File` | A flipped bit would cost the whole roster, where it costs one member. The table would be rewritten for each tag. |
| One log that also decides what damage means | The owners disagree for good reasons. The table falls back to an older note, the roster gives up its rank, and access ends its grants but still obeys a damaged refusal. A policy with three cases would be the same code in a worse place. |
| Give the roster zeros at its end, and append whole rosters | One kind of reserve would go. But zeros run out after a few changes, and a spare file serves for as long as the disk is full. |
| **One log that reports each line as intact or damaged, with two kinds of reserve** | Chosen. |

None of the first three was built. The texts of the lines are unchanged, so each conversion only moves a checksum.

## What the shared tests found

- **The roster could become its own spare.** On a full disk it takes two renames, with no sync between them. The test filesystem may keep the second and lose the first, and the next save would then write over the only roster in place.
  A journalling filesystem keeps them in order, but nothing promises that. There is now a sync between them.
- **A rewritten log of access did not sync its folder.** That came out in reading the two versions side by side.

## What the change of format nearly broke

- The daemon reads the roster before it opens its data folder, to choose its address and to start without a name server. At the first start after an upgrade, that read would have found nothing.
  `convert.UnconvertedMembers` reads the old form (`TestTheFirstStartAfterAnUpgradeNeedsNoNameServer`).
- A conversion used to leave the roster as it was if the disk had no room, since the daemon could read either version. It would now pass for an empty disk. So the conversion uses the old release's spare, and otherwise stops the start.
  The log of access needs no such care: lines of the old form read as damaged, and that closes everything.

## What stays apart

The store's ledgers and index are binary and on the data path. The catalog's files have a SHA-256 and are learnt again if lost. The endpoint's tail of resumes has its own file. None was moved.
