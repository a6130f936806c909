# A revoked token behind a gateway

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** On a machine with no route to the hub, a token that had been revoked minutes before got private weights,
while the hub was answering the rest of the site.

**The cause.** That machine's failure counted as an outage, so a remembered listing stood in for any token that the hub had ever
accepted. The token never leaves its machine, so nobody else could find out.

**The fix.** The coordinator tells the hub's failure from a machine's. It is the hub's if a machine that failed has its probe
answered, and so has a route, or if every member has probed in vain. Only then does a private listing stand in, and not if the hub
has just answered some lookup, or answers this token with 429. Otherwise it needs the hub's yes to the same token on another
machine within 40 s, and the permission dates from that yes. Without one the pull waits, and says what to do.

At first any status counted as a route, so a machine whose proxy answered 503 still had an outage of its own. Up to four other members
now put a failing question too, with no token: first those that the hub has last answered. A gateway that has not been used since
the election can be missed, in a large site whose other machines all get 503 from their firewall.

**The cost.** Behind a gateway, a private pull gets files only while some machine with a route uses the same token. A token that
is over its quota waits for private releases. In a real outage a private lookup takes a second or two longer, and six seconds each
time if the hub is silent; in a site of 1,000 the first waits about eight, until all have probed.

**The tests.** `TestPrivateMemoryStandsInOnlyWhenTheHubFailsTheWholeSite`, `TestOneMachinesProxyIsNotTheHub` and `TestAYesOnAGatewayServesTheMachinesBehindItBriefly`.
