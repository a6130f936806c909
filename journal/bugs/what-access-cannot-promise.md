# What access cannot promise

Found by: the independent review of 068da50, and later attacks on its fixes.

2027-01-05

**Access that is taken away during an outage** lasts until the hub answers. Only the hub knows of the change, so a site in which it
happened sees exactly what one in which it did not sees. Any rule that refuses the first refuses the second, and the promise that a dead
hub stops no pull is then broken for every private release. A limit on how long memory serves would only move the line. What could be done
was to make the outage a real one: [no single machine](a-revoked-token-behind-a-gateway.md), and [no user](an-outage-on-demand.md), can
now bring one about. `TestAccessThatIsTakenAwayDuringAnOutageEnds` shows the rest.

**A file that is nearly known** may pass the proof. A server that lacks one byte differs from a true mirror only in that byte, so to tell
them apart every byte must be asked for. That is a second copy from the origin while a peer holds the first, and the bound allows 0.3.
These ways round it were considered.

- *Ask for a hash of the whole file under a fresh key.* Origins serve ranges, and compute nothing.
- *Sample where the file differs from public ones.* The site seldom holds the base that the thief has.
- *Raise the sample to the whole slack.* That moves a thirtieth to about a hundredth at best, and leaves nothing for faults.
- *Give a private file to no other repository.* Every true mirror of a gated model would fail, and so would every public release that has
  the same `.gitattributes` as a private one.

`TestAFileThatIsAlmostKnownDoesNotPassTheProof` shows it.

**A name that changes hands on a hub with no `_id`** was listed here too, since a sample for each new token would break the origin bound. But
[a `HEAD` is enough](a-history-without-its-files.md), while the hub answers.
