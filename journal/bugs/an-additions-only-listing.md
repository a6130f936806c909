# An addition's only listing

Found by: a tester of operations, on real daemons

**How it showed.** One bit flipped in the catalog's record of an addition. Its identifier then exited 3 for good, although the machine had every file.

**Cause.** A damaged record is removed, since the origin can list it again. An addition has no origin.

**Fix.** The file of an addition's record has it twice, each with its checksum, and either will do.

**Cost.** Twice the space for such a record. Damage to both halves, as when a small record's sector is lost, still takes another `add`. A pin keeps copies of its own.

**Test.** `TestAnAdditionsRecordOutlivesAnyFlip`.
