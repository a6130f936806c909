# Two drained voters were told to stop each other

Found by: an independent test of the core, as a lead.

2027-01-09

**How it showed.** All machines of a site were drained at once. Two kept their votes, and each said to stop all other machines. The one that was left then had no majority, and waited for `give-up`.

**The cause.** The advice was written for a single voter. A drained machine is never chosen as one, so two cannot become one by themselves.

**The fix.** With several voters it says to undo one drain, to drain and stop the rest, and to drain that one last. That was followed on real daemons, and needs no `give-up`. The guide says to retire a site one machine at a time.

**The cost.** None.

**The test.** `TestTwoDrainedVotersSayToUndoOneDrain`.
