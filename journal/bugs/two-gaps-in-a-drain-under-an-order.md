# Two gaps in a drain under an order

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** The machine that had added an ordered identifier could not be drained: `drain` asked for `rm`, and `rm` for `unkeep`. And a drained machine that restarted before it left was missed for good.

**Cause.** `rm` refused the operator anything ordered. [That another machine had vouched](an-order-that-stopped-every-drain.md) was known only in memory.

**Fix.** On a drained machine, `rm` ends the addition, and the order keeps the files. The relief goes into the copy's record just after the drain. Neither costs anything.

**Test.** `TestTheMachineThatAddedAnOrderedIdentifierIsDrainedForGood`.
