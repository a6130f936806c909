# A hub behind a login was open in an outage

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A mirror answered 401 without a token, and called its repositories public. In an outage, a caller whom it had refused got the weights. Or that refusal shut out a colleague whom it had let in.

**The cause.** `private: false`, said to a token, counted as a yes to everyone, and so no grant was saved.

**The fix.** Any hub but the public one must have shown the repository without a token in the last 30 s. Otherwise it is asked for without, and is private if it is refused.

**Failed attempts**, found by an independent test of the fix. One answer stood for the whole hub, so an open repository opened the rest. A 429 made a public release private, and its pin worthless: now the hub's word stands then, unless it has been found false,
but takes back no refusal (`TestEachRepositoryIsCheckedForALogin`). And a change of privacy renamed a file in the ledger of resumes, which now reads both names (`TestNoResumeJoinsAcrossAChangeOfPrivacy`).

**Other places checked.** Mirrors that do not say, the resolver and registries already asked without a token.

**The cost.** One more request each 30 s for each repository, on a node that looks up with a token. Such a hub's weights are now closed to other users, and need `--access-grace`.

**The test.** `TestWhatAHubShowsOnlyAfterALoginIsPrivateThoughItIsCalledPublic`.
