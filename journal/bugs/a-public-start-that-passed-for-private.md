# The start of a hub release's identifier was refused as private

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** `pin 8-DIGITS --all` exited 2, and spoke of private releases, for a public model.

**Cause.** The command [completes a start](a-start-that-meant-two-private-additions.md) from the versions that the machines report. A hub release's version is its commit, so its identifier was never among them.

**Fix.** Each machine also reports the public identifiers that the start means there. That covers those of parts and of single files, and `rm`, `unpin` and `unhold` too.

**Cost.** None. Machines that run 0.2.0 do not report them, so for those it still takes twelve digits.

**Test.** `TestTheStartOfAHubReleasesIdentifierNamesItOnEveryMachine`.
