# A hub behind a login was open in an outage

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A mirror answered 401 without a token, and called its repositories public. In an outage, a caller whom it had refused got the weights. Or that refusal shut out a colleague whom it had let in.

**The cause.** `private: false`, said to a token, counted as a yes to everyone, and so no grant was saved.

**The fix.** Any hub but the public one must have shown some repository without a token in the last 30 s. Otherwise this one is asked for without, and is private unless it is shown.

**Other places checked.** Mirrors that do not say, the resolver and registries already asked without a token.

**The cost.** One more request each 30 s, on a node that looks up with a token. Such a hub's weights are now closed to other users, and need `--access-grace`.

**The test.** `TestWhatAHubShowsOnlyAfterALoginIsPrivateThoughItIsCalledPublic`.
