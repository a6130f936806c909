# An heir in an outage

Found by: the author of the fix for a history without its files.

**How it showed.** On a hub with no `_id`, somebody pushed a copy of a deleted private repository's history under its name. While the hub answered, the pull
was refused. In the next outage, or on a machine with no route, it got the cached files.

**The cause.** The hub has to show each token that it has each large file. Only the coordinator remembered that, and only until it changed, so the check was
skipped whenever memory stood in for the hub.

**The fix.** The check is never skipped. The machine that pulls writes the answer in its log of access. While the hub fails, a pull asks the other machines for theirs, and
otherwise waits, and says why. A record names a token and a digest, and is no permission: the token must still be let into the repository.
The first start after an upgrade credits a token with the files that were delivered under a listing that it alone has, unless the log is damaged or missing. At first every token of a
listing was credited, and a tester found that this included an heir who had been refused (`TestAnUpgradeGivesAnHeirNoFiles`). So tokens that shared a machine must pull once more before an outage.

To check every file before a listing is remembered was the other way. It costs a request for each of up to 100,000 files that nobody may want.

**The cost,** only for private repositories on such a hub. In an outage, a token waits for a large file that it has never had, even if another token has brought that to the site.
A machine writes one line, and syncs it, for each token and large file, and keeps the last 65,536 at least. It no longer asks again after a change of coordinator.

**The tests.** `TestANameThatChangesHandsBringsNoFilesInAnOutage`, `TestWhatTheHubHasServedToATokenIsItsInAnOutage` and `TestALostLogIsNotTakenForThatOfAnEarlierBuild`.
