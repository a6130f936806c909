# Who is away

Found by: testers of names, on real daemons.

2027-01-06

**How it showed.** With no fault left, a first publish waited for `kettle give-up`, or an unknown identifier exited 5. It took a scale-down that ended with the coordinator, or went below
`--bootstrap-expect`; a machine that came back late at a new address; or five machines that were off together. Any machine that had been retired did the latter.

**The cause.** The list of [machines that are away](machines-that-are-long-away.md) knew too little, and guesses made up for that. It had four places. A goodbye was only in the
coordinator's memory until the machine was dead. A move was judged by who had joined when, and the age of a goodbye by the size of the site.

**The fix.** The list records the facts, and the guesses have gone.

- It names up to 2,048 machines. Heartbeats carry only the changes of a long one.
- A machine is listed from its goodbye, or from the first edition that it misses, with the last edition that it was sent. So every later coordinator knows how it left.
- A node says, in every session, from where it last moved, and what its disk was then. It strikes out that address if the disk had that edition, and was either stopped in good
  order or is the original of a machine that crashed. An image from an earlier time fails one of those tests. An `add` makes a new edition, at most every five seconds, so that no snapshot from before it passes.
- A drained machine with no addition and no pin says so in its goodbye, and is forgotten. An addition that it has only pulled counts too, as a tester showed. One that merely has no addition still counts: it may be the only one that knows the
  identifier of a release from the hub, and nobody has said that it will stay off.
- An old goodbye is known by [the copy of the folder](a-copy-of-a-data-folder.md) that it comes from.

**The cost.** About 30 bytes for each absent machine in a session's first heartbeat, and a line in the roster file. That file is also written at each start and stop.
A snapshot of a whole filesystem can strike out a machine that has crashed, if the site has heard of no addition and no change of members since it was taken. That is a known issue. A site that
is upgraded keeps an overflow of the old list until `kettle give-up`.

**What is open.** Random stops, crashes and moves on real daemons left one machine away in twelve runs. A new coordinator must assume that an absent machine had the last edition, so one that just missed
it looks like an old image. To accept an earlier edition would let a snapshot from before an `add` pass, and a wait is better than that. Reading for that showed that a node could keep its old address on its disk
until the next change of the roster, which is mended (`TestANewAddressIsSavedWithoutAChangeOfTheRoster`).

**Tests.** `internal/core/membership/away_test.go`, `TestNobodyIsAwayOnceARackIsBack`, `TestAMachineThatReturnsLateAtANewAddressIsNotAway`,
`TestAGoodbyeIsRememberedThoughTheCoordinatorLeavesNext`, `TestASiteThatWasDrainedBelowItsFirstSizeCanBeginToPublish` and `TestOnlyADrainedMachineWithNoAdditionIsForgotten`.
