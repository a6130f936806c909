# An excuse buys a number of bytes

4 January 2027

The origin bound holds only while a live peer has the piece, so a checker must let some refetching
pass. The easy way is to skip the check in a run in which a holder died or the hub misbehaved. But every
fault test is such a run, so the bound would be checked only when nothing threatens it.

Instead, each thing in the history that can force a refetch adds a limited amount to the allowance;
[docs/reference/checker.md](../docs/reference/checker.md) lists them. The lab does not see which pieces a node holds, only
how many bytes. So a loss excuses what the site had received less what its best surviving node held. That
errs on the lenient side when survivors hold different pieces, and is exact when one holds them all.

Our first rule for the hub's faults was wrong. It excused every byte of a response that the hub had
spoiled, which sounded bounded and passed its unit tests. Then we ran plain `curl` on every node, with
the hub stalling one site for a second. That site's four nodes took 4.0 times each file and were allowed
5.3 times, because the stall had touched every response. What a body sends before and after a stall is
good data. A cut or stalled body now excuses two pieces, and all its bytes only if it cannot be resumed.
