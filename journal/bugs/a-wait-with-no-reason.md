# A wait with no reason

Found by: a test that failed in CI or on starved cores.

2027-01-06

**How it showed.** On an overloaded machine, a private pull behind a gateway reached 100% and then printed only that, for good.

**The cause.** The pull had outlasted the hub's yes to the gateway, so it was right to wait. But the coordinator gives a member the reason
once, and that had gone to the renewal in the background. A second caller of the same lookup on one node was never told. Nor was a pull whose
permission was already too old when it chose its files.

**The fix.** A node keeps the reason with the open lookup, and gives it to each caller who joins. It costs nothing.

**The tests.** `TestEveryCallerIsToldWhyItsAccessIsNotConfirmed`. `TestAPrivateRepositoryBehindAGatewaySaysWhatIsNeeded` assumed that its pull
takes under 45 s, and now follows the advice again if it takes longer.
