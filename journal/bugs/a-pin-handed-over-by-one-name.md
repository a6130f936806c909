# A pin that was handed over by one name

Found by: a tester of the guides, on real daemons.

**How it showed.** The hub had deleted a pinned repository. The pin was handed to another machine by a tag, and the old one was drained. `main` then exited 4 for good.

**The cause.** A new pin asked the fleet for its commit's names only if it knew none, and otherwise left that to its next announcement, half a minute later.

**The fix.** `pin` always asks for the releases that it was given.

**The cost.** One more search for each.

**The test.** `TestAPinThatIsHandedOverByOneNameKeepsItsOthers`.
