# A site forgot a drained machine, which then took an addition

Found by: an independent test of the operator's tools, as the rest of [a drain that was undone behind a cut](a-drain-that-was-undone-behind-a-cut.md).

2027-01-09

**How it showed.** One of two machines was drained and stopped, and the other lost power. On the first, `give-up`, `drain --undo` and `add` exited 0. The second then ran alone, and denied the identifier with exit 3.

**The cause.** A drained machine was the only kind that a site forgot when it left. But a drain can be undone, and the site that missed that sees just what it would after a retirement.

**The fix.** The exception is gone. A drained machine that leaves is away, as a spot machine is, until it returns or is given up. It still does not count as lasting, so `pin --all` and the voters do not wait for it.

**Not chosen.** Refusing an undo after `give-up` cures nothing, since a new machine could join that side and take the addition. Refusing that `give-up` would strand a site whose only survivor is drained.
Doubting drains only after a restart of the whole site needs one more record, and misses a cut.

**The cost.** After a drained machine has left, an unknown identifier exits 5 where it exited 3, until `kettle give-up`. Any other machine that leaves has that effect already. No format or message has changed.
A coordinator of 0.2.0 still forgets, so an undo still waits for most of the site.

**What is left.** The same steps hide a tag, as real daemons showed: the machines that were given up are the whole register, and so answer for names when they return alone.
Keeping a drained disk on the register would make every later restart wait for `give-up`, which is what a drain is there to spare. It would not be a cure either, since new machines can be the side that gives up.
That was reasoned, and not built. `TestAMachineThatDrainedOnesGaveUpDeniesNoLaterTag` is expected to fail.

**The test.** `TestAMachineThatMissedAnUndoDeniesNoLaterAddition`. It no longer begins by waiting for a denial, and now demands exit 5 with the machine's address, and the files once that is back.
`TestOnlyAMachineThatKeptNothingOfItsOwnIsNotCountedOn` replaces `TestOnlyAMachineThatKeptNothingOfItsOwnIsForgotten`, which demanded the forgetting. It demands the loud exit 5, and exit 3 after `give-up`.
