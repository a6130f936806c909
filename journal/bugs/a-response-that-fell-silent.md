# A response fell silent while its holder was away

Found by: the project's own list of known issues.

2027-01-09

**How it showed.** A range had begun when the file's last holder was paused. Nothing more was sent, so Python's timeout of ten seconds ended it. Any other client was cut off after four minutes.

**The cause.** The origin bound makes the site wait for a holder that is alive. Only a response that had not begun could give its client a sign of life.

**The fix.** The last 2 KiB that have been checked are kept back, and each heartbeat sends one byte of them. That lasts 100 minutes. The wait itself stays: asking the origin would break the bound.

**Other places checked.** The coordinator always named the same four holders, or only those of the reader's rack, however often they had failed that reader. It also named one doubted copy to another site for ever. Both now pass over those that have failed.

**The tests.** `TestAResponseKeepsMovingWhileItsLastHolderIsAway`, `TestAReaderIsToldOfOtherHoldersOnceSomeHaveFailed` and `TestAnotherSiteIsToldOfAnotherDoubtedCopyOnceOneHasFailed`.
