# A row is a copy

**The problem.** [Packs](packs.md) gave each packed file one *place*, and a row that was nobody's place counted as garbage. Every way in which a file could lose its place was therefore a way to lose its bytes:
a thaw, an empty `.part`, a table that could not be read, a second pack with the same file. An independent test found eight bugs of that kind, four of them losses of kept files.

## The options

| Option | Verdict |
|---|---|
| Mend each case | The reports proposed six separate rules, and each would have had its own blind spots. |
| Give kept files inodes of their own | That costs additions and keepers the whole gain of packs, and cache would still have lost its repairs. |
| Record durably which copy counts | A second record beside the index, which a crash or a bad sector could make wrong. |
| **Know every row, and let the bytes decide** | Chosen. |

The store now knows each row for as long as the disk has it, as the file's data, as a spare, or as the row of a removed file. Three rules follow.

- **Any check that fails tries the spares first.** So it does not matter which copy a start takes, and nothing has to be recorded. The index is a hint.
- **Only a repacking drops a row**, and it decides by reading: the file is gone, or another copy is right on the disk now.
- **A right row replaces unproven data**, whether the file is absent, damaged or open. One function does that for a pack that arrives, a start, a late read and a repair. It needs no sync and no room.

The format has not changed, but for the `ballast`, which an earlier release ignores.

## Room on a full disk

| Option | Verdict |
|---|---|
| Punch a hole for each removed row | Frees nothing for files under a block, writes to a pack that has kept rows, and is not on every filesystem. |
| Repack cache through memory, after removing the old pack | Does nothing for a pack with one kept row. |
| **A ballast of one pack** | Chosen. A folder that is full already cannot get one, so eviction takes whole packs until there is room for it. |

An open packed file used to hold its pack's descriptor, and so the blocks of a pack that had been replaced. It now opens the pack for each read.

## Wrong guesses

- I first repaired a wrong row during a repacking by moving its file to a spare. The crash test then failed now and then: a file that a pulled pack had repaired left its git key in the bad row, which kept the pack for ever.
  A repacking now copies the row's right bytes from wherever the store has them.
- The table of faults was meant to show that packed files do as well as others. It also showed a loss among the others: [a small file's spare](bugs/a-small-files-spare-was-dropped.md).
