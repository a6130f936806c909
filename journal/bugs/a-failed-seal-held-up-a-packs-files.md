# A pack whose seal had failed held up its files

Found by: an independent test of the fixes to packs.

**How it showed.** A fetcher's disk refused the links that unpack a pack. A healthy machine that wanted some of those files waited 65 s, and they then came from the hub again.

**The cause.** A file whose seal fails on a write stays open and whole, so that peers are still served. The coordinator takes such a pack for one that is being sealed, and holds its files back.

**The fix.** Such a pack is closed, and tried again as after any other error of the disk. The same wait is now 7 s. Files that are wanted by themselves meanwhile still come from the hub twice, since the fetcher cannot store them.

**Test.** `TestAPackThatCannotBeSealedDoesNotPassForOneThatIsAboutToBe`.
