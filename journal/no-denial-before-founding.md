# No identifier is denied before founding

2027-01-10

## The problem

Two wiped seeds that are cut off from their site see exactly what a new site of two sees. In a fleet with no namespace they answered "no node knows" for an addition that five other machines had,
with exit 3. `TestWipedSeedsOfAFleetWithoutANamespaceDenyNoIdentifier` had shown that as an expected failure. No message can tell the two cases apart, so the operator must: with `kettle init`.

## Where to withhold the denial

| Option | Result |
|---|---|
| The asker checks its own table, as it did in a fleet with a namespace. That is one condition less in the old code. | It misses an unfounded *other* site, whose "no" counted toward the asker's exit 3. It also fails on a member that has joined a moment ago. Not built. |
| The asker makes the voters answer a read first | A mistyped identifier would start the voters in a site that has none. Not built. |
| **Each coordinator says whether its own site is founded**, in its verdict and in its reply to other sites | Chosen. The check on the asker is deleted. |

The answer takes the path of "a machine is away", so the asker tries for four more seconds. That covers the moment after `kettle init`, and a coordinator that is still catching up.

## The cost

Every site of a fleet needs one `kettle init` before any unknown identifier exits 3. A private identifier that the caller may not see exits 5 too, since it must look like an unknown one.
I had expected three tests to need a founding. Fifteen did, most of them about private identifiers.
