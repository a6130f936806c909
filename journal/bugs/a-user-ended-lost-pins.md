# Any user could end lost-pins

Found by: an independent test of kept files.

2027-01-09

**How it showed.** After a pin's records were damaged, a user added and removed a file called `lost-pins`. The operator's pinned weights became cache.

**The cause.** The entry that stands for damaged records was known by its name, and an addition's name is its file's.

**The fix.** That entry is the one with no version. All that a user can add or pull has one.

**The test.** `TestNoUserEndsLostPins`.
