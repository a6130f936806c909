# Waiting for a failing disk

2027-01-08

The recorded check found small files fetched twice after a disk had failed for a moment. A node reported such a file as gone at once. The
coordinator leased it again a quarter of a second later, and the node's first retry came only after half a second. So even a single failed read cost
a copy, and a small file has no slack.

| Option | Verdict |
|---|---|
| Report the file as gone at once | The breach above. |
| Wait until `--give-up-after`, as for a paused holder | Not built. A dead disk would stop every pull of its files for ten minutes. |
| A short wait for each file | Not built. A pull has 384 files under way, so 100,000 would wait 260 times. |
| A short wait for any file that the disk fails | Not built. One bad disk in a cold release would stop the site's leases, for pieces that the slack covers. |
| **One wait of 8 s for the disk, for files that were whole** | Chosen. After a wait in vain there is none for a minute. |

It needed no new message. The node reports the file as unproven, for which the coordinator already waits, and tries it twice a second.
A disk that fails for longer counts as having lost the file, as a silent machine counts as dead in the end.

A failed rename was the second cause. It changes nothing, yet it closed the file, and each retry met the same full disk. The file now stays
open and is served, and its next use tries the seal again.

A third cause was worse. A disk that took writes but failed reads had each small file fetched, put aside and fetched again, for as long as its
pull lasted: 11 copies in 5 s. A pull now fails if it cannot read back what was fetched for it.

With all that, two askers still cost 1.65 copies. I first blamed the length of the wait, and was wrong. A small file has no ledger, so closing it lost its claim. The retry
then took "no claim" for "wrong bytes", and deleted the file. It is now checked against its key, and the same run costs 1.00.

## What the old records showed

- **Two runs with 17 and 7 small files fetched twice.** In the three files that I traced, the origin was asked while the holder's disk was failing, or
  within 0.6 s of its end. The disks had failed for 2.8 and 5.6 s. My first wait, of 4 s, missed the second; 8 s still fits the 12 s that a silent loss may cost.
- **A standing order that lacked a version.** The test had overwritten blocks of a fifth of the sealed files, behind a clean stop, and put their
  times back. The machine still had all three of that version's files by name, and its log does not mention them after the restart. So nothing had read them. That
  is decay, which the next delivery or `kettle verify` finds.
