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

**Checked again**, by someone else, with 4 to 40 runs sharing one core. Each exception is needed, but 50 ms excused too much: on two cores of a machine that was
merely in use, 6 of 23 runs had a delay of 50 to 73 ms, and needed no excuse. The limit is now 100 ms.

| Check | Starved runs that needed the exception | Least delay among those |
|---|---|---|
| One copy under `--origin-rate` | 99 of 283, at 1.01 to 1.25 copies | 639 ms |
| Idle nodes fetch a quarter | 3 of 87, at 0.21 to 0.24 | 881 ms |
| The counts in `internal/node` | 1 of 70, by one piece | 242 ms |

With 25 sites of five daemons on one core, 14 of the 25 runs of the second check failed. No cause was looked for.
