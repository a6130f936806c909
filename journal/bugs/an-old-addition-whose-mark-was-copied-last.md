# An old addition whose mark was copied last became cache

Found by: an independent test of an earlier build. It was a known issue.

**How it showed.** A folder with an addition of 0.1.0 was copied without its times, and its listing was learnt again from a later `add` elsewhere. The upgrade left the addition as cache.

**The cause.** The conversion compared the mark's date with that of the format file, and the copy had made the mark the later.

**The fix.** The mark is compared with the date of the listing: one that is older shows that the file was here first. That may keep a few more pulled additions. What is left needs an `add` elsewhere during the copy itself, and then the loss of the listing.

**Test.** `TestAnOldAdditionThatWasListedAgainIsKeptIfItsMarkWasCopiedLast`.
