# A disk from before the votes

Found by: a tester of operations, on real daemons.

2027-01-06

**How it showed.** Two machines of three were restored from backups that were older than the upgrade, while the third was off. They gave an old tag as the
latest, denied a newer one, and bound it again.

**The cause.** Such a disk has no electorate. Once the roster had dropped the third machine, the two started one, as at a first start. A lost or damaged
`names/votes` did the same.

**The fix.** A node that uses names, and has a roster but no electorate, saves that roster as a presumed one. None of its voters has a run, so every one must answer,
as after a power cut. Any real electorate outranks it, and the checks of a first start still apply.

A tester of this fix found two gaps. A machine that had moved was awaited at its old address; it now strikes that out itself, unless its disk is of the
older build, which did not record its address. And an old disk that learnt of the
namespace only later, from a wiped machine, had presumed nothing. So a site starts no electorate while a machine that has left it without a goodbye is
[away](machines-that-are-long-away.md).

A goodbye may itself be known only from an old disk, as a second tester showed. For a while it counted only if the site had `--bootstrap-expect` members, which stopped
sites that had shrunk. Now [a copy of a disk is recognised](a-copy-of-a-data-folder.md).

**The cost.** If a machine does not return from the upgrade, or from the restart that sets the first namespace, names wait for `kettle give-up`. So they do if
a lone site gets its first namespace after it has lost a machine in a crash. A clean scale-down costs nothing.

**Tests.** `TestDisksFromBeforeThereWereVotesWaitForTheirRoster`, `TestAnOldDiskThatLearnsOfTheNamespaceLateWaitsForItsRoster` and
`TestAMachineMayMoveInTheRestartThatSetsANamespace`.
