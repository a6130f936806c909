# A paused fetcher passed the origin bound

Found by: an independent test of stalls and the origin bound.

**How it showed.** A fetcher had over a third of a file under lease from a fast hub, and was paused for 20 s. The site took 1.4 to 1.6 copies.

**The cause.** The hub had sent all of those leases into its sockets. They were [thrown away as it woke](a-pause-threw-away-the-origins-answer.md), or else written off at `--dead-after` and fetched again, whatever that cost.

**The fix.** A paused member's leases are written off only if the bound allows for that, or the file has no slack. Otherwise they keep their pieces paid, and pulls name the member, as for pieces that it holds.

**Other places checked.** A dead member's pieces may be fetched again by the promise. A revoked lease that a present member never returns is still written off after a minute.

**The tests.** `TestWhatAPausedFetcherWasSentStaysPaidUntilItIsDead`.

**The cost.** In that case the others now wait until `--give-up-after`, where they went on after `--dead-after`. Leasing no more than the slack to one member would avoid that, but would slow every lone pull from a distant hub.
