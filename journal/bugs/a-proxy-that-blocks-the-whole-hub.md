# A proxy that blocked the whole hub closed a repository

Found by: the project's own list of known issues.

2027-01-09

**How it showed.** In an outage, one machine's proxy answered a lookup with 403. The fleet then withheld its memory of that public repository.

**The cause.** Nothing told that refusal from the hub's. [Taking the failures of others as evidence](an-outvoted-refusal-opened-a-private-repository.md) had leaked.

**The fix.** The machine asks for the hub's front page. A repository that has turned private leaves that as it was, and a proxy that blocks the hub refuses it alike. Such a blanket refusal closes nothing if it is the only one, and the hub has served other members
but never this one. Those members are asked first, so a hub that has been closed altogether still closes its repositories. An asker's own refusal is set aside only if it also has a proxy of its own.

At first it was enough that some other member had been served since. A review asked about a mirror whose front page is always 403: in a busy site that could have set every true refusal aside
(`TestAMirrorThatAlwaysRefusesItsFrontPageStillClosesARepository`).

**Why the rest stays.** Each of these has a twin in which the origin has really refused, so setting it aside would leak.

| Refusal | Its twin |
|---|---|
| 401 for everything | A mirror that now wants a login |
| 404 for everything | A deleted repository, on a mirror with no front page |
| Any, of a URL | A bucket that refuses its front page, and now the object, to the only machine with a route |
| Any, of a token | A token that has lost a repository which has just turned private |

The pull waits in both, and now says which refusal it waits behind and what to do. That covers an expired token too: the hub refuses it even a public repository, and memory never overrules a refusal.

**The cost.** One more request after such a refusal, for two seconds at most. A hub that always gives 403 for its front page, and closes a repository just as it begins to fail its usual clients, counts as having closed it during the outage.

**The tests.** `TestABystandersProxyClosesNothing`, `TestAProxyThatBlocksTheHubClosesNothingToOtherMachines`, `TestABlanketRefusalIsSetAsideOnlyForOneMachineThatWasNeverServed`,
`TestAnAskersBlanketRefusalIsItsOwnOnlyBehindItsOwnProxy` and `TestAnAskerIsToldWhichRefusalKeepsMemoryFromIt`.
