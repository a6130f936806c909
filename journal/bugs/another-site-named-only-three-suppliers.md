# Another site named only three suppliers

Found by: an independent test of stalls and the origin bound.

**How it showed.** Nine of a site's twelve holders could not be reached from a second site, whose hub was down. For some files it tried only those, without end.

**The cause.** A coordinator always named the first three holders, and a poll could not say that they had failed.

**The fix.** A new message, `Shun`, says so. If the others do not cover the file, the answer names three more, stored copies included. The last release ignores it.

**Other places checked.** The holders that are named for ranges, and the one that is named for a doubted copy, are still a fixed choice. Neither has been shown to hang.

**The tests.** `TestAnotherSiteIsToldOfOtherSuppliersOnceSomeHaveFailed`.
