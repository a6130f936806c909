# A 404 to one token

Found by: the author of the fixes for origins, attacking those for access.

**How it showed.** The hub answered one token with 404 for a public repository. In the next outage, every pull of it waited, although peers had it all.

**The cause.** What a token cannot see was taken to be closed to everybody. That is how a repository that has turned private is noticed, but a
hub or a proxy can also hide a public one from one account.

**The fix.** After a 404 to a token, the node asks again with none. Only if the hub itself then gives a public listing, to a request made after the
refusal, does the refusal count for that token alone. A remembered listing, an error or three seconds of silence close it as before.

**The cost.** Each such 404 costs the site one more lookup, and up to three seconds.

**The test.** `TestA404ToOneTokenLeavesAPublicRepositoryInMemory`.
