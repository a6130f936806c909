# A snapshot for long rosters

2027-01-10

Since the roster has the directory of machines, a steward's file is 2.1 MB at 10,000 members, and every change rewrote it. One join made a site of 300 write 1.1 MB.

| Option | Verdict |
|---|---|
| Append the changes | A power cut tears the last line. A roster without its last line counts as out of date, so a site that loses power during a join would lose its edition on every steward. |
| Keep the roster, and put the changes in a second file | If that file is lost, the roster passes for a current one. |
| **Put the bulk in a snapshot, and keep replacing the roster, which names the snapshot by its checksum** | Chosen. Deleting the roster, spoiling it and its spare file all work as before. A wrong snapshot makes the roster overrule no other. |

The first two were not built. A new snapshot is written once the differences pass twice the square root of the lines, into the one of two files that the roster does not name.

With 1,000 members a change writes under a tenth of the whole on average, snapshots included (`TestAChangeToALongRosterWritesLittleOfIt`). On 300 real daemons, the `roster` files that one join replaces now total under 0.05 MB.
Each save still encodes every line and reads the snapshot back, off the loop. That keeps the writer free of state, and mends a damaged snapshot at the next change.
