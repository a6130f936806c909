# `verify` called a sound keeper of a share damaged

Found by: an independent test of published names, and the recorded check.

2027-01-10

**How it showed.** With no fault, `verify` exited 8 on a keeper of a share, and on a machine under an order with `--include`. It named every file that the machine was never to have.

**The cause.** It needed every path of a promised release, after the snapshot had merged the copy's paths with the catalog's whole list.

**The fix.** It takes the needed files from the kept copies themselves.

**The test.** `TestAnyReleaseInPartsPullsFromWhatItsKeepersAloneHave` verifies every keeper.
