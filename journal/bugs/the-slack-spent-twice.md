# The slack, spent twice

Found by: the independent review of 068da50.

**How it showed.** In the simulation a file cost 1.50 copies beside a live holder. The holder paused, and a fetcher spent the slack. That fetcher
was wiped, the coordinator and its replicas restarted, and the holder paused again.

**Cause.** Only the fetcher had the figure on disk.

**Fix.** Replicas keep [receipts](../receipts.md) too, for every file of their copy, and list them in a session's first report. A replica drops
one when a copy with a term no longer has it. One that is dismissed keeps what it has, up to 4,096 files.

**Not done.** Counting the slack as spent wherever there is no record. After any restart of a whole site that is true of every stored file, for
good, and a holder that then paused with a fifth of a file would hold up every pull until an operator acted.

**Cost.** One more field in a report, and a small write on three machines whenever slack is spent. An old receipt can cost a file its slack, if the
file is evicted and fetched anew, and the budget is then lost.

**Tests.** `TestALiveHolderKeepsTheBound`. If all those disks are lost together the slack is still spent twice:
`TestTheSlackIsSpentOnceThoughEveryRecordOfItIsLost` is expected to fail.

Since 2027-01-09 the silent holder is sent a receipt too, since the second spending needs its disk to last. A paused one reads that when it wakes. Nothing reaches one that is cut off, which is the half of that test that still fails.

A tester found a cheaper case on real daemons, which cost 1.38 copies. The coordinator keeps no receipts of its own budget. So in a site of three whose holder is paused, the fetcher has the only one once the coordinator has restarted.
To have the coordinator keep them too has not been tried. It must then also drop them when a file is gone, or a later download has no slack. `TestTheSlackIsSpentOnceThoughItsFetcherLosesItsDisk` is expected to fail.

**Tried: a receipt for every member.** The cut-off half of the test then passes, since two of its eight machines keep their disks. It was not kept. Whenever slack is spent, even on one late lease, every machine
of the site would write to its disk. And nothing tells a member without the file when to drop the receipt, so a later download could begin with no slack.

**Put back.** That cure worked, and a cost is no reason to drop one. Every steward now gets a receipt: all members in a site of up to 64, and the seeds and 24 others in a larger one, so that no turn of the loop grows with the site.
The second objection needed an answer. The coordinator sends a receipt of nothing when it closes the account, and answers a member that was away then, and still lists one, in the same way.

The cost is a small message to each steward and one write there whenever slack is spent. A download without faults spends none. A steward that misses both of those ends keeps its receipt until it next joins, and if the budget is
lost meanwhile and the file fetched anew, that download has less slack. In a site of over 64, the loss of every steward's disk still renews the slack; the known issue about stewards says so.

`TestTheSlackIsSpentOnceThoughEveryRecordOfItIsLost` is an ordinary test, and failed with 1.50 copies before. `TestReceiptsEndWithTheirFile` fails if either end is left out.
