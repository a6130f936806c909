# A part that hid a whole

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** A machine had a whole release, and only the `config.json` of the next commit. Both were pinned by name. Once the hub had deleted the repository, nobody could pull it.

**The cause.** The newest pinned listing answered for the branch, though the rest of its files could never come.

**The fix.** After a refusal, a pinned commit whose machine has all its files outranks one that lacks some. The search of another site goes by that site's best alone.

**The cost.** A newer commit of which only a part was pinned on purpose is then had by its own name, until the older one is unpinned.

**The test.** `TestAWholePinOutranksANewerPart`.
