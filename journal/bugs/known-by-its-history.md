# Known by its history

Found by: a developer, while fixing a related bug.

2027-01-06

**How it showed.** On a hub that gives repositories no `_id`, somebody registered the name of a deleted private repository as a private one,
listed its digests, and got its files. This was listed as having no fix, since the new repository "looks like the old one with a new commit".

**The cause.** Only the name was left to know a repository by. But the two do differ: the old one still has its earlier commits.

**The fix.** When such a hub gives a private commit that a node has not seen, the node asks the fleet for the last one seen under that name,
in any spelling, and asks the hub for that one with the caller's token. If the hub has it, the new commit is in the same realm. If not, or if it
fails to say so for ten seconds, the commit begins a new realm, and has to serve a sample of each file that the fleet has.

A search that some nodes do not answer, and that finds nothing, leaves the realm empty as before. To wait would let one machine that is off stop
every first private pull. To begin a new realm would have nodes that pull together disagree, and cost two samples of each file.

**The cost,** only on such a hub. The first pull of each private commit on a node makes one search, which takes up to three seconds while a
node is silent, and one more lookup. A forced push costs the site one sample of each file that it keeps.

**The tests.** `TestWithoutIdentifiersARepositoryIsKnownByItsHistory` and `TestAnEarlierCommitThatFailsHoldsUpNoPull`.
 [A copy of the history](a-history-without-its-files.md) has its own.

The recorded check found that a refusal of the token itself, during the check for the last commit, also began a new realm. A mirror's bare 404 may mean either, so the hub
is now asked for the new commit again. If it refuses that too, the caller's lookup ends, and no realm begins. `TestATokenThatIsDroppedDuringTheCheckOfHistoryCostsNoSample` shows it.
