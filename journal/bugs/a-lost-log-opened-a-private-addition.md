# A lost log opened a private addition in an upgrade

Found by: a review of the known bugs.

2027-01-09

**How it showed.** A folder of 068da50 had lost its log of private files. An unfinished public listing named the digest of a private addition, and the conversion marked that file as public.

**The cause.** That build makes the log for its first line, so a missing log was taken for an empty one. [That was chosen](../upgrading-a-full-site.md) to save a download.

**The fix.** Without a log, only the files that were delivered or are unfinished count as public. An addition is never unfinished.

**The cost.** A machine of 068da50 that has no private files, and is upgraded in the middle of a pull, fetches that pull's finished shards again.

**The test.** `TestAnUnfinishedDownloadOpensNoPrivateAdditionThatItLists`, with a lost and with an empty log.
