# A refusal to a helper

Found by: the recorded check of the promises.

**How it showed.** A repository turned private, and only a machine with no route asked for it. The hub refused the members that asked in its place. In the
next outage every node gave the weights to anyone.

**The cause.** A refusal to a helper, or to a second opinion, counted only for the question that was waiting.

**The fix.** The member that gets it reports it to the fleet, as a refusal of callers with no token. That costs one search of memory.

**The cost.** One bystander's proxy can close a public release for the rest of an outage, as `TestABystandersProxyClosesNothing` shows. Not reporting a bare 403 cured that, and was
undone: a tester showed that a hub which refuses in that way was then forgotten again. A site's only gateway gets the same answer in both cases, so access fails closed.

A second machine's opinion does not help: any yes of the hub reopens the repository already, and in an outage nobody can get one. Nor does asking the same machine for some other page, since
a mirror that has been closed to all anonymous callers refuses that too, and its refusal has to count.

**The test.** `TestARefusalThatWasSoughtForOthersIsRemembered`.
