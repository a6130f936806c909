# Survivors that had just joined never found each other

Found by: the simulation, with a short head of the line.

2027-01-09

**How it showed.** 55 machines joined five, and the first 38 in line vanished up to 5 s later. The other 22 each coordinated themselves for good.

**The cause.** Members find each other by [a list of addresses](../losing-most-of-ten-thousand.md). A coordinator sent none until 5 s after a mass join had ended.

**The fix.** It sends them meanwhile too, at no more bytes a second than a site of 500 takes. That is ten members a second at 10,000. One survivor with a list finds all that joined before it.
In that simulation, a loss after 0.6 s is now outlived.

**What is left.** A machine must be told of the others before the loss, so some window stays. Sending the list with the first heartbeat would close it, but costs the coordinator 350 MB in a cold start of 10,000.

**The tests.** `TestSurvivorsGatherThoughTheyJoinedSecondsAgo`. `TestSurvivorsGatherThoughTheyJoinedAMomentAgo` is expected to fail.
