# A URL that was pinned by its identifier

Found by: a tester of the guides, on real daemons.

**How it showed.** A URL's file was prefetched to a machine by its identifier, and pinned there. Once the server answered 404, a pull of the URL exited 3.

**The cause.** A listing that came by identifier is never recalled by name, and only the hub's commits have aliases.

**The fix.** A pin with no named listing answers with the one that it keeps, if that has the very same address.

**The cost.** None.

**Still open.** The address with `#sha256=` and the one without do not answer for each other (`TestAPinOfAURLAnswersWithAndWithoutItsDigest`). Joining them as they are could turn a refusal into wrong bytes:
any user can state the digest of some other stored file, and `pin URL` takes every version. The other way round, the pinned listing would have to be given a key that is checked against the digest. That was not tried.

**The test.** `TestAURLThatWasPinnedByItsIdentifierAnswersForItsAddress`.
