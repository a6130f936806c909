# A download through a takeover

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** When a coordinator that held nothing was killed, a site took two copies of a URL that has no ETag.

**The cause.** Such a URL is named by downloading it, as part of its lookup. The new coordinator knew of no agent, and sent the
first member that asked. A second of the agent's silence had the same effect.

**The fix.** A member that asks again in a new session says whether it has begun, and the coordinator adopts it. A new coordinator
sends no other agent for a URL until the members have had time to say so. An agent that is downloading keeps the question until it
answers, leaves or is dead. One that finished while the site had no coordinator gives the same answer again.

**The cost.** After an election, lookups of plain URLs wait for 1 s, or for 5 s if a member is missing. If the downloading machine
is paused, the others wait until it wakes or is dead.

**The test.** `TestANewCoordinatorWaitsForADownloadThatIsUnderWay`.
