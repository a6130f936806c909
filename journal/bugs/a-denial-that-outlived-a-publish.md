# A denial that outlived a publish

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** A client asked the endpoint for a tag that did not exist yet. It was then published, and the endpoint went on denying it for five seconds, also on the publishing machine.

**The cause.** The endpoint kept every refusal for that long, to spare the hub.

**The fix.** A refusal of a name in the fleet's namespaces serves only the requests that came before its lookup began.

**The cost.** A client that polls for a tag causes a lookup in the fleet each time. Requests that come together share one.

**Test.** `TestTheEndpointDeniesNoTagThatHasJustBeenPublished`.
