# An exact count on a busy machine

Found by: the independent review of 068da50.

**How it showed.** `TestAFalseAccusationDoesNotStopAPull` demanded exactly one copy from the origin, and on a starved core saw up to 1.19.

**The cause** was not the accusation. With 25 runs sharing one core it failed 9 times, and the same pulls with no accuser failed 10 times. A lease
that is a second late is given to another node, and the slack pays, as it is meant to. Even a lone fetcher is sometimes taken for silent.

**The fix.** The exact count moved to a simulated clock, in `TestAFalseAccusationCostsTheOriginNothing`. The test of real nodes keeps its pulls
and checks the origin bound. Other tests that call `wantOriginBytes` after several nodes have pulled together have the same weakness.
