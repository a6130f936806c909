# Each request to the webseed sorted the whole store

Found by: an independent test of b7b3db12.

**How it showed.** With 100,000 stored files, a range cost over a second of CPU, and pulls on that machine took 3 to 13 s.

**The cause.** The file was found by a search of the inventory, which was copied and sorted under the store's lock.

**The fix.** The store knows each content's size by its SHA-256, which takes about 20 bytes a file. The inventory is sorted outside the lock.

**Test.** `TestAFileIsFoundByItsSumAlone`.
