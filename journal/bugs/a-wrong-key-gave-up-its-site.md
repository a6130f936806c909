# A machine with the wrong key gave up its site

Found by: an independent test.

2027-01-09

**How it showed.** `give-up` exited 0 on a machine with another fleet key, although the rest of its site ran and answered. It then denied their tags.

**The cause.** A member that answers with another key counted as one that does not answer. [Only the advice](a-wrong-key-advised-give-up.md) had been mended.

**The fix.** On a side that lacks most of its site, the command first shakes hands with the seeds and the members, or with those that it has gone on without. If one has another key, it exits 2 and changes nothing.

**Not built:** using the coordinator's memory of rejections. That lasts for `--dead-after` after the machine has stopped, and leaves out those that have been dropped.

**Elsewhere.** A majority may still give up such a machine, as it must when that has moved to another fleet. One that takes over 2 s to answer counts as silent, and the operator's word stands.

**The cost.** Up to 2 s more on such a side. If another fleet has taken a lost address, the operator must stop that daemon or block its port for a moment.

**The tests.** `TestAMachineWithTheWrongKeyCannotGiveUpItsSite`, `TestAMajorityMayGiveUpAMachineWithTheWrongKey`.
