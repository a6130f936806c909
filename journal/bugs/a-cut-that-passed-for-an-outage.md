# A cut that passed for an outage

Found by: the recorded check of the promises.

2027-01-06

**How it showed.** In a recorded run, a machine that had been cut off from its site was given a remembered listing, although the hub
answered it all along. A simulation of sites that keep asking through cuts and pauses did the same in 28 schedules of 3,000.

**The cause.** The coordinator learns that a member has no route to the hub from silence: a probe or a lookup that does not come back.
A cut inside the site sounds the same. When the only gateway of a site was away for six seconds, the hub counted as lost, and on its
return the gateway had a quarter of a second before memory answered it. An order that had waited in a socket also counted as a lookup
that had stalled, and a member's reply from its disk is quicker than the hub's.

**The fix.** The coordinator marks a remembered answer that rests on silence alone. A member takes such an answer only if a probe of its own has
gone unanswered for a second, within the last thirty, and it was not paused meanwhile. Otherwise it probes now, and asks again if the hub
replies. A lookup's time also starts again when its member returns.

Stricter rules in the coordinator were considered. It cannot tell the two silences apart until a member is overdue, which takes 20 s in
the largest sites. The member always knows.

**The cost.** While the hub is silent, a machine that has not been probed lately waits one second more, and sends one request. `Answer` has a
new field.

**The tests.** `TestACutInTheSiteIsNoOutageOfTheHub`, `TestAMemberSeesForItselfThatItHasNoRoute` and
`TestAnOrderThatWaitedInACutIsNoStalledLookup`. Every simulation now fails if memory answers a machine that the hub has never failed.
