# A command for all machines left out a site

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** By reading: if the asking machine had a `--remote` that its coordinator lacked, `rm --all` would exit 0 without that site.

**The cause.** The list of sites came from the coordinator alone.

**The fix.** The asking machine's own count too. The command names the site and the missing setting, and exits 5.

**The test.** `TestASiteThatTheCoordinatorDoesNotKnowIsNotPassedOver`.
