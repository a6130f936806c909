# Timeouts that blamed a list of files

Found by: an independent test of the operator's tools, as two leads.

2027-01-09

**How it showed.** `give-up --timeout 1s` ended with "the node had not listed the files yet". So did a pull with no daemon that waited for another command's node, which had another proxy.

**The cause.** The first was a pull's default reason, which every command on names and orders shared. The second did name a busy folder, but tried again every 50 ms, and each attempt overwrote that.

**The fix.** Those commands say that the daemon had not finished. A command that a node has refused names the cause, and asks that node only whether it still refuses.

**The cost.** None. The wait for the other command is still a known issue.

**The tests.** `TestACommandOnNamesThatTimesOutSaysNothingOfFiles` and `TestAPullThatWaitsForOneWithAnotherProxySaysSo`.
