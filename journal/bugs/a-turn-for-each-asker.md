# A turn for each asker

Found by: the recorded check of the promises.

**How it showed.** Two healthy machines were given a remembered listing while the hub was well. The first turn had gone to a member with no
route, the second to one that was known to be silent, and the members that were asked for an opinion were paused.

**The cause.** One lookup that had failed, and one probe that was answered later on the same machine, counted as proof that the hub was failing
for everybody. A route that comes back leaves the same evidence.

**The fix.** A silent member gets no turn, and is asked for no opinion. Once an agent has failed with a route, the other askers are sent to the
hub at once, and memory answers only those that have failed themselves. A member that is silent, or is thought to have no route, holds up
nobody: its answer is marked, and it takes it only if its own probe goes unanswered.

A crowd is the exception, since a thousand lookups would spend the token's quota. Eight askers that have each failed while the hub answered
their probes speak for the rest. Three were tried first, and a search of 3,000 schedules of faults beat that seven times; it does not beat eight.

**The cost.** A failing hub gets up to eight lookups at once for a question, in place of two. If its API hangs while it answers probes, several
askers get memory after 8 s and not 6, and each that joins meanwhile, up to the eighth, can add 4 s.

**The tests.** `TestHealthyAskersGetATurnAfterARoutelessAndADeafOne`, `TestNoFaultsOfOthersGiveAHealthyAskerMemory` and
`TestAFewStalledLookupsSpeakForACrowd`.
