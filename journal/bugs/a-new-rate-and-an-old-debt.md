# A new rate and an old debt

Found by: the independent review of 068da50.

**How it showed.** After `origin-rate` was set by a reload, nothing was downloaded, for hours if the coordinator was old.
`wan-rate` has the same code.

**The cause.** A bucket with no limit earns nothing, but still counted every lease. The new limit then had to repay all that
the site had ever fetched. Lowering a limit did the same on a smaller scale.

**The fix.** `Bucket.SetRate` forgives the debt when the rate changes. A reload that leaves the rate alone forgives nothing.
It costs nothing.

**Tests.** `TestAnOriginRateThatIsSetLaterStopsNoDownload`, `TestANewLimitIsNotChargedForWhatCameBefore` and `TestAnUnchangedLimitKeepsItsDebt`.
