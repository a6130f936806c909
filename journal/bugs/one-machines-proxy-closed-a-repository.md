# One machine's proxy closed a public repository

Found by: the project's own list of known issues.

**How it showed.** One machine's proxy answered a lookup with 403, its own or one made for others. The whole site was then refused that repository until the hub was back.

**The cause.** Any refusal of a caller with no token was reported to the fleet.

**The fix.** One without the hub's own error code is judged by the coordinator, against what other members find. It is that machine's alone if another is served. At first failures could outvote it too, which [leaked](an-outvoted-refusal-opened-a-private-repository.md) and was undone.
Otherwise it counts. Ignoring all such refusals was rejected, since a plain mirror gives no others.

**Other places checked.** The endpoint's two direct lookups now have the site confirm such a refusal. For private releases such an answer still counts as the hub's, so that they wait, and a proxy's 401 still ends that token's grants: access fails closed.

**The cost.** Two more requests for each such refusal, and up to four seconds if the hub is silent.

**What stays open.** Other machines may not fetch a caller's URL or artifact, so they cannot check those. A refusal still counts while the hub serves nobody, and so does that of a lookup made for others.

**The tests.** `TestARefusalThatMayBeAProxysCountsUnlessAnotherIsServed`. [A later fix](a-proxy-that-blocks-the-whole-hub.md) covers a proxy that blocks the whole hub.
