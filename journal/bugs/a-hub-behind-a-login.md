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

## A login behind a 429

Found by: the project's own list of known issues.

**How it showed.** A hub that answered callers with no token only with 429 was believed, so an outage gave its repository to any user. Once it had refused such a caller one repository, a 429 made all others private instead, and their pins served no such caller in an outage.

**The cause.** A 429 says nothing, and Kettle guessed from what another repository had got since the daemon began.

**The fix.** The guess is gone. Without a yes to a caller with no token, a listing is private and unsure, as on mirrors that do not say. That closes nothing that is known as public.
What had made this fail before was that nobody asked again. Now `kettle pin` does, and the node goes on asking for a private pin until the hub answers.

**Considered.** Turning such a pin public afterwards. A pin does not record why it is private, so a private release that was public for a minute by mistake would be open for good. Only its listing turns public, as after any user's pull.

**Other places checked.** Mirrors that do not say get the same second question. A registry's pin does not, and needs one more pull.

**The cost.** Weights that are first pulled under such a 429 are closed to other users. A pin that is also made under it serves all in an outage once the hub has answered, but does not outlast a deletion. `pin` may take 2.5 s more.

**The tests.** `TestAHubThatHidesItsLoginBehindA429IsNotBelieved`, `TestA429ToCallersWithNoTokenSpoilsNoPin`. `TestAPinThatWasMadeUnderA429OutlastsADeletion` is an expected failure.

## The default hub

Found by: a review of the documents against the promises.

**How it showed.** Only by reading, since no test may reach that hub. It was never asked without a token. But its [documentation](https://huggingface.co/docs/hub/enterprise-network-security) lets an organisation demand a login of its own addresses.
There, a colleague's pull would take back the refusal of a caller with no token, who would get the weights in the next outage. They are public elsewhere, but no outage may let a refused caller back in.

**The fix.** It is asked as any other is, and a refusal makes the listing private. If it gives no verdict, the listing is public and unsure, which takes back no refusal.

**Rejected.** Making it private then, as on a mirror. That hub limits callers with no token by their address, which a fleet shares, so public weights would often be closed to other users.

**The cost.** One more request each 30 s for each repository, on a node that looks up with a token, and one for each lookup while those fail.

**The test.** `TestThePublicHubIsCheckedForALoginToo`.
