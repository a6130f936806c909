# An order kept the older of two versions

Found by: an independent test of watchers and orders

**How it showed.** A machine that had caught up late let step-2 go and kept step-1.

**Cause.** The last to arrive passed for the newest, but the newest is fetched first.

**Fix.** Each copy has a rank, from the order in which the table wants them, which is saved with its record. The hub's times would have depended on the scouts' clocks. An earlier release's records get ranks at the first review if they are still wanted.
The others stay below every wanted one, so no order sticks or goes back. But they tied with each other, and one was kept at random. The last to arrive now is, as in that release.

**Test.** `TestTheLatestVersionStandsInAndNotTheLastToArrive`, `TestOfTwoVersionsWithoutRanksTheLastToArriveStandsIn`.
