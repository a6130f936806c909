# A restored machine left its old address on the register

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A machine was restored from a live backup, and later got another address. After the site's next restart, publishing waited for the old one.

**The cause.** A copy of a running disk does not take its original's place, since that may still be in use. Only a vote ended that state, so a machine that never voted stayed in it.

**The fix.** Once such a copy has a place of its own on the register, and has heard a leader, it counts as any other backup.

**Elsewhere.** If a disk and its clone were both absent and one came back at a new address, either place could be struck. Now neither is.

**The limit.** A machine that is moved by copying its folder while it runs still leaves its old address, until `give-up`. Nothing shows that the original has stopped for good.

**The test.** `TestAMachineThatWasOnceRestoredMayMove`.
