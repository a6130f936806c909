# A holder banned while it checked

Found by: a tester of the core, on real daemons

**How it showed.** Twelve of the 120 pieces of a sole holder's file had decayed, and its disk was slow. A neighbour's pull cost up to 1.9 copies, and then a sound release of the same holder was fetched again whole.

**Cause.** The first complaint made the holder check its whole file, but it went on sending from it meanwhile. Three wrong pieces, two seconds apart, are a ban, so any check of over four seconds could end in one. A ban discounts all that a member holds.

**Fix.** For ten minutes after any complaint or failed read, a node hashes each piece before it sends it, whatever the file. A bad one is refused. The refusal says that the sender is checking, so that
even a check that outlasts `--dead-after` makes it only a suspect, whose pieces stay paid. The same case now costs 1.10 copies, and nothing for the sound release.

**Cost.** In those ten minutes every upload is read twice and hashed. Any member can cause that with a false complaint. One more field in `Refuse`.

**Tests.** `TestANodeThatHasHadAComplaintSendsNoDecayedPiece` and `TestAHolderThatIsCheckingItsFileIsNotCalledFaulty`.
