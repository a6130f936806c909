# An addition that passed the quota

Found by: the recorded check of the promises

**How it showed.** Under a quota of 100 MiB, an `add` or `publish` of 80 MiB took a full store to 176 MiB until it ended.

**Cause.** The files' keys were known only once they were stored, and a file that the store has already needs no room.

**Fix.** If the files may not fit as they are, they are hashed first, and the room is made before any is stored. That comes after every check that could refuse them.

Each addition makes room only for its own files. At first it counted those under way too, and a tester showed that two of one folder then evicted a last copy
for nothing (`TestTwoAdditionsOfOneFileAtOnceEvictNothing`). So different additions that run together can still pass the quota until they end.

**Cost.** One more hash of the files, on a store that is at its quota. A command that is interrupted, or whose files change, has evicted in vain, as a pull would have.

**Test.** `TestAnAdditionEvictsBeforeItPassesTheQuota`.
