# An outvoted refusal opened a private repository

Found by: an independent test of the fix.

**How it showed.** A repository turned private, and a caller was refused. In the next outage that caller got the weights. It took a slow hub, a 503 to the other members, or a 429 to requests with no token. 0.2.0 stayed closed.

**The cause.** The fixes for [a proxy](one-machines-proxy-closed-a-repository.md) and [an expired login](an-expired-login-closed-a-public-artifact.md) took silence and passing errors as evidence against a refusal.
Public memory also ignored a refusal of the caller's own token.

**The fix.** Only a listing that is served with no token speaks against an anonymous refusal, or a 404 to a token. A member reports the refusal of a lookup for others again, however late.
A token that was refused a name gets no public memory of it until the origin has shown it to everyone again (the optional field `Access.Named`).

**Other places checked.** The members that are asked in an outage, and the endpoint's direct lookups, had the same mistake. Using `Access.Caller` was rejected: a token that is invalid elsewhere would lose every public repository.

**The cost.** A proxy's refusal can close a public repository for an outage again, as in 0.2.0. A 401 and two 503s look the same whoever sent the 401, and the leak is worse.

**The tests.** `TestSilentWitnessesDoNotOutvoteARefusal`, `TestARefusalThatMayBeAProxysCountsUnlessAnotherIsServed`, `TestABystandersRefusalKeepsMemoryFromOthers`, `TestADirectLookupsRefusalCountsThoughTheHubThenFails`,
`TestA404ToOneTokenLeavesAPublicRepositoryInMemory`, `TestARefusedTokenGetsNoPublicMemoryUntilEveryoneIsLetInAgain` and `TestOnlyARefusalUnderItsNameKeepsATokenFromWhatIsPublic`.
