# Rival pulls still marked a mix

Found by: an independent test.

2027-01-10

Two commits were pulled into one folder within 20 ms. Of 208 rounds, 2 left `_SUCCESS` beside a mix (b7b3db12: 158 of 368), and 4 left a whole revision without its marker (b7b3db12: none).

**Cause.** A pull looked for markers before it copied a file, and renamed the copy much later. It placed its markers before its last check, and took them back if that failed, although a rival might have adopted them.

**Fix.** Two kinds of turn exclude each other. A *change* removes the markers above a file and renames, links or prunes that file. A *marking* checks all files and places the markers, and is now a pull's last step, after the pruning.
So a marker is never placed beside a mix, and nobody has to take one back. The separate rules for markers found at the start, for later ones and for early pruning are gone.
Batches of small files, empty files and pruning were outside the old rule for later markers, and are inside this one.

The turns are read locks on two byte ranges of the folder itself, each tested with `F_OFD_GETLK`. Options that lost:

| Option | Why not |
|---|---|
| One lock for a whole pull | A slow download of an old revision would hold up the new one. |
| `flock` on the folder | `flock DIR kettle pull --to DIR` would wait for itself, and a stream of shared locks starves an exclusive one. |
| A lock file, which NFS honours | It is litter after a kill, changes the folder's identifier, and needs rules for other users. |
| No lock, and a second look on both sides | It leaves no marked mix once both have ended, but a kill can, and a marker can be lost. It stays as the guard for NFS, and for a rival that is stopped in its turn for 15 s. |

NFS itself has not been run.

**Tests.** `TestAPullThatIsOvertakenJustBeforeAWriteLeavesNoMarkedMix` and the four after it.

**Cost.** A few system calls for each file or batch, and two more looks at each file of a release that has a marker.
