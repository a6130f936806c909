# A clone took its stopped original off the register

Found by: an independent test of the operator's tools, as a lead.

2027-01-09

**How it showed.** A running machine's folder was copied, and the machine was stopped. The copy was started elsewhere, and drained. After a restart, the site published without waiting for the original, whose disk might have known more. No wrong answer was shown.

**The cause.** A drain struck every place that had the same disk number, and clones share that. The coordinator already knew better.

**The fix.** A drain strikes an old place only as the coordinator would have: if the disk has not been entered at its new address, has one old place, and is no clone.

**Elsewhere.** The new test still failed, for a second reason. A clone that got the empty seat caught up as a voter, and so counted as an original, before the coordinator had entered it. It then looked like a move.
It now stays a clone until it is on the register.

**Not a bug.** A copy that was made after a clean stop takes its original's place as soon as it starts, drained or not. That is [how a site moves to new disks](a-copy-of-a-data-folder.md), and nothing tells the two apart.

**The cost.** If a crashed machine's folder is copied to a new address and drained there, the old address stays on the register until `kettle give-up`, as it does without the drain.

**The tests.** `TestADrainedCloneLeavesItsStoppedOriginalOnTheRegister` needs both fixes. `TestAMachineThatMovesDuringItsDrainLeavesTheRegister` guards what the old rule was for.
