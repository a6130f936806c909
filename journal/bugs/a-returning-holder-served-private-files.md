# A returning holder served what had turned private

Found by: a review.

2027-01-10

**How it showed.** A holder was off while its repository turned private. Until its first question to the site was answered, a stranger got the files under a repository that only listed their digests: by a pull there, a peer's pull or a peer's range.
One paused member stretches that moment to two seconds. The receiver then kept the files as public.

**Cause.** Only a late round made a node hold back its files. A start did not, a round that found no coordinator counted as punctual, and readers of ranges were never held back.

**Fix.** An answer now has a life, and a node with no live answer is *behind*. That covers a start, a pause and a cut by one rule. An answer from a coordinator with no majority does not count, and the answers of a seceded side lapse when the node's session changes.
A request that has to wait starts a round at once.

The earlier fix stopped at "nothing would end the wait of a node that is still cut off". The limit of five seconds is now for each asker, and begins with its first request. A peer from beyond the cut has not used up its wait, and a new session renews the waits that have run out.

| Option | Why not |
|---|---|
| Wait without a limit | A minority could no longer deliver what it stores. |
| Ask each peer before serving it | A round trip at the start of every transfer, and a new peer knows nothing. |
| Name the public source in each piece, for the receiver to judge | It needs no timing, but needs an index from files to repositories on the upload path, and does nothing for the holder's own users. |

**What no rule can know.** A side or site that is cut off from all who heard the refusal serves its own users meanwhile. After a cut between two whole sites, the holder's site hears at its next round.

**Cost.** A restarted node with public repositories serves once it has read its catalog and asked, which takes a round trip, or two seconds if a witness or another site is silent. With no majority, each asker waits five seconds once. An embedded node does not wait at its start.

**Tests.** `TestAHolderThatRestartsGivesOutNothingBeforeItHasAskedItsSite`, whose three cases all leaked before, and `TestANodeThatIsCutOffHoldsUpEachAskerOnceAndAgainWhenItReturns`.
`TestANodeThatWasAwayGivesOutNothingUntilItHasAskedAgain` replaces the test of pauses, whose interface has gone.
