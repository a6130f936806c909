# Drained machines still counted for the majority

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** Seven of ten machines drained, and were switched off with no goodbye. The other three then downloaded nothing for ten minutes, and unknown names exited 5.

**The cause.** A drain gave up a machine's vote on names, but not its vote on who may use the origin.

**The fix.** For that vote, a drained machine counts as a spot machine: it has none while another lasting machine stays, and makes way as the coordinator. `drain` exits 0 only once a majority has saved that.
For keeping copies and for the register it is still a lasting machine, since its drain may not have ended.

**The cost.** `drain` takes about a second longer, and waits while the site has no majority without the machine. A coordinator of 0.2.0 leaves it its vote.

**The tests.** `TestDrainedMachinesMayVanishOnceTheyAreRelieved` and `TestAMachineWhoseDrainIsUndoneVotesAgain`.

**Undone.** This fix [made sites deny additions](drained-machines-that-undid-their-own-drain.md), which is worse than the wait. The bug is open again, and `TestMostOfASiteMayVanishOnceItIsDrained` is expected to fail.
