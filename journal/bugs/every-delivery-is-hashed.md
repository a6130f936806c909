# Every delivery is hashed

Found by: the independent review of 068da50.

**How it showed.** A bit flipped on the disk during a download, or while a file was in steady use, and `pull`, `path` and even
`--force-download` said that it was verified. Root's edit through a mapping reached another user in the same way.

**Cause.** Pieces were hashed only as they arrived, and a hash of sealed data was trusted for an hour unless the change time moved.
Neither decay nor a second write to a dirty page moves it.

**Fix.** A caller gets a file only from a hash that began after its request, and that read from the disk and not from the page cache.
Callers who ask together share one. Every copy and reflink is hashed when it is finished, and so is a link that is there already. The
endpoint is exempt, since it checks each piece as it sends it.

**Cost.** Each delivery reads the whole file from the disk once more, also straight after its download, on all cores. A copy is then
hashed again, on one core for each of up to eight files.

**Tests.** `TestDecayIsFoundBeforeEveryDelivery`, `TestAChangeThatMovesNoTimeIsFoundByTheNextPull`, `TestEveryCopyIsHashed`,
`TestTheCacheHidesNoDecayFromADelivery`.
