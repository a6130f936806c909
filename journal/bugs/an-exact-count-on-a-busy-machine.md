# An exact count on a busy machine

Found by: the independent review of 068da50.

**How it showed.** `TestAFalseAccusationDoesNotStopAPull` demanded exactly one copy from the origin, and on a starved core saw up to 1.19.

**The cause** was not the accusation. With 25 runs sharing one core it failed 9 times, and the same pulls with no accuser failed 10 times. A lease
that is a second late is given to another node, and the slack pays, as it is meant to. Even a lone fetcher is sometimes taken for silent.

**The fix.** The exact count moved to a simulated clock, in `TestAFalseAccusationCostsTheOriginNothing`. The test of real nodes keeps its pulls
and checks the origin bound. Other tests that call `wantOriginBytes` after several nodes have pulled together have the same weakness.

**Made strict again.** That test, `TestOriginRateHoldsForTheWholeSite`, and eleven more counts that were excused whenever a pull took a second, had all become looser
than they were. Each now demands the exact count unless `tests/busy` has measured the machine itself to be slow: a sleep, a small write or a daemon's status took
50 ms too long. Even then, in `internal/node`, every piece that was stored twice must be on the nodes' receipts. The first form of
`TestIdleNodesFetchForAskersThatUploadBadly` is back on the same terms, beside the later one. In 411 runs on starved cores, nine spent slack, and the machine's longest
delay in those was at least 171 ms. On quiet cores it was 4 to 28 ms.

| Planted fault | Caught |
|---|---|
| The coordinator believes any accuser | yes |
| The origin's rate limit is taken for a stall (1.02 to 1.04 copies) | 3 of 3 runs |
| One needless piece from the origin | by all nine tests that fetch the file |
| Pieces leased twice and not charged, on a busy machine | by two of the three tests in which it cost bytes |
| Helpers start 4 s late | 1 of 4 runs. The others fetched just the quarter that the test has always demanded. |
