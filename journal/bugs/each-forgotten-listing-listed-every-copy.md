# Each forgotten listing listed every copy

Found by: an independent test of b7b3db12, after [the first fix](each-retired-step-surveyed-the-store.md).

2027-01-10

**How it showed.** One `publish --keep 1` after 3,000 tags held up another name's publish for 8 s, against 0.6 s after 400.

**Cause.** Before it forgot a listing, the collector asked whether an order pulls by it, and for that listed every kept release. That was a quarter of a keeper's time, and nearly all of a batch of removals. A new copy waits for the batch that is under way, and a publish needs several such turns.

**A wrong guess.** The search for duplicates in `copies.discard` is quadratic, but only within a batch. It took 0.2 s of 7.

**Fix.** The ordered releases are listed once for each removal, duplicates go by a set, and a batch has 64 releases in place of 256.

| Three daemons, at idle priority on a machine with a load of over 100; one run each | Before | After |
|---|---|---|
| CPU for each tag | 12.1 ms | 6.7 ms |
| The command | 19.7 s | 11.6 s |
| The slowest other publish | 8.0 s | 1.8 s |

**What is left.** A keeper still looks at all its copies after each change of the table, in `openBound` and in its review. So every publish costs a little for each tag that is kept.

**Test.** `TestADiscardLooksAtTheKeptReleasesNoMoreForManySteps`.
