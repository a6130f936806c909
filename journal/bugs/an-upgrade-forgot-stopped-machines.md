# An upgrade forgot the tags of stopped machines

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** Two machines of five published under 0.1.0 while the rest were off. The site was upgraded while it was stopped, and the three started first. They denied the tag, and bound it again.

**The cause.** A converted table has no voters to wait for, and nothing asked the old roster.

**The fix.** It waits for all of that roster but one machine, since two have each tag. If any machine that answers has no converted table, it waits for all.

**Elsewhere.** A site of 0.2.0 that is upgraded while it is stopped has voters and no register, and gets the same rule. A machine that had a namespace and no tag now gets an empty table, so that it does not ask for `init`.

**The test.** `TestAnUpgradeStartsFromAllTablesButOneAndThatMergesIn`.
