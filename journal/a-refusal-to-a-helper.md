# A refusal to a helper

Found by: the recorded check of the promises.

**How it showed.** A repository turned private, and only a machine with no route asked for it. The hub refused the members that asked in its place. In the
next outage every node gave the weights to anyone.

**The cause.** A refusal to a helper, or to a second opinion, counted only for the question that was waiting.

**The fix.** The member that gets it reports it to the fleet, as a refusal of callers with no token. That costs one search of memory. A bare 403 is not
reported, since a tester of this fix showed that one bystander's proxy then closed a public release for the rest of an outage (`TestABystandersProxyClosesNothing`).

**The test.** `TestARefusalThatWasSoughtForOthersIsRemembered`.
