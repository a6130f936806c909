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

## What it costs

Files of 4 KiB, on two daemons that shared four cores and one ext4 disk. Each cell has three runs, in seconds, which alternated between the builds. The machine's other cores and its disk were overloaded, so only the large differences mean anything.

| | 30,000, before | after | 100,000, before | after |
|---|---|---|---|---|
| `add` | 14.7, 14.3, 9.7 | 10.5, 14.2, 9.6 | 35, 46, 51 | 36, 43, 47 |
| Pull from a peer | 4.5, 2.1, 2.9 | 2.1, 3.8, 2.7 | 7.6, 9.6, 15.3 | 7.1, 11.3, 9.7 |
| `verify` | 25, 20, 26 | 18, 19, 19 | 68, 65, 109 | 67, 103, 75 |
| `rm` | 18.7, 10.0, 18.6 | 3.3, 5.3, 3.8 | 49, 44, 50 | 12, 13, 12 |
| A start | 2.0, 0.9, 1.1 | 0.5, 1.3, 0.5 | 2.1, 3.0, 4.2 | 1.7, 1.4, 1.7 |
| A start of the adder without its index | 6.1, 5.1, 6.6 | 2.3, 4.5, 2.3 | 20, 15, 24 | 8.8, 8.8, 8.1 |
| Memory after a start, in MiB | 118, 117, 121 | 121, 120, 119 | 278, 259, 225 | 272, 256, 268 |

`rm` gains because the removal of a packed file no longer syncs the folder, and a start because it looks at each pack once.

The other costs are in room. The ballast takes 2 MiB. Second copies now count in the quota, and a store that is short of room drops them. A pack that has been rewritten has another key, so peers then take its files one by one.
