# Honest reports that peers refused

Found by: the independent review of 068da50.

2027-01-05

A refused pull of a 78 TiB dataset got its machine banned while anybody had the live page open, so what it held was fetched again. A
prefetch of it never ended. The machine's own progress report had a size above the 64 TiB that peers accept, and a peer takes an invalid
message for a faulty sender. An error that quoted more than 32 KiB from an origin did the same, and so could more than 256 warnings.

A report now gives at most 64 TiB, an error keeps its first and last 8 KiB, and a summary has the first 256 warnings. The cost is that the
page shows such a release as 64 TiB.

`TestPeersAcceptWhatIsSaidOfAnyRequestOrError` shows it.
