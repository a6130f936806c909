# `doctor` failed the disk of a machine with a large catalog

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** With ten listings of 90,000 files, `doctor` said that the daemon cannot list its files.

**Cause.** It gave a whole `ls` three seconds, though it uses only the totals.

**Fix.** It asks for just those, and the daemon reads no listing. There is no cost.

**Test.** `TestAReportOfSpaceNeedsNoListing`.
