# A vote that was handed over, and cast again

Found by: the author of the fix for changes of votes, by a random search.

**How it showed.** A machine that restarted went on as a site of its own beside the real one. In another history, a coordinator that had
given up its vote was counted by the other side.

**Cause.** The only voter had said goodbye to a node without a vote. Its disk then listed no voters, and any node is a majority of none. In
the second case, a coordinator that has a majority ignores other rosters, and so did not learn of the goodbye.

**Fix.** The last voter's vote passes to the coordinator before it is taken, in a new edition. `Join` says if the member's own roster gives it no vote.

A later search found that a leaver behind a cut could make a majority for another's goodbye, and then vote on the far side. So the votes that are taken along with a goodbye
stay unconfirmed while any earlier change does.

**Cost.** Two flags in `Join`.

**Tests.** `TestAVoteThatWasHandedOverIsNotCastAgain`.
