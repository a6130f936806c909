# A hiccup between sites failed a file that the other site had

Found by: CI, in `TestOnlyAnotherSiteHasIt/always-flips`.

2027-01-10

**How it showed.** A site's hub always flipped one bit, and another site had the file sealed. Now and then every pull exited 8. A cut of 12 s between the sites showed it in four trials of four.

**The cause.** The audit asks another site only while that site's poll is fresh, and not for 30 s after a failed exchange. Two seconds later it read the origin again, found the same wrong bytes, and failed the file without a look at the other sites.

**The fix.** That finding is now a verdict that the coordinator keeps. The file fails only once every other site has answered that it has no sealed copy. Meanwhile the pulls say which site they wait for, and the origin is not read again.

**What it costs.** With a wrong origin and a silent site, exit 8 comes after `--give-up-after`, counted from when that site was last heard. Waiting for ever was the other option, but then one mistyped `--remote` would hide every wrong origin.

**The tests.** `TestAWrongOriginFailsNobodyWhileAnotherSiteIsSilent` and `TestAWrongOriginFailsItsFileOnceNoSiteCanSupplyIt`.

**A fault of the fix.** An independent test of it found that a mended origin stayed barred for new pulls while another site was down. The verdict now bars the origin only for the members that were waiting when it was reached, so a pull on another machine costs one more audit, as it did before. `TestAnOriginThatWasWrongIsAskedOnceMoreForEachNewPull` shows it.
