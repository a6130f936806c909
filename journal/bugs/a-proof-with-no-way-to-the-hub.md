# A proof with no way to the hub

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** Nearly all repositories have the same `.gitattributes`. Once a private one had been pulled, every public pull waited
for ever on machines behind a gateway, and in an outage although a neighbour had the whole release.

**The cause.** The shared file was private elsewhere, so the public repository had to serve a sample, and only the machine that
wanted it could ask. A root in a remembered listing counts as proof, but the newest listing stood in, even if its node had pulled
another file.

**The fix.** The coordinator hands a public sample to a helper, with its digest. Remembered listings of one commit pool their roots.
A node asks for those roots before it asks for a sample, and one that has delivered the file under that repository before needs none.

Exempting small files was rejected: a private repository's configuration and code are small too.

**The cost.** A machine that is not yet known to be cut off tries for itself for 5 s first. `ProofQuery` has a new field.

**The tests.** `TestAFileThatIsPrivateElsewhereNeedsNoRouteOfItsOwn`, `TestAFileThatIsPrivateElsewhereComesDuringAnOutage` and
`TestAHelperIsNoWayRoundTheProof`.
