# Paused fetchers left the origin idle

Found by: an independent test of stalls and the origin bound.

**How it showed.** Two fetchers of a file of about 20 pieces were paused. Up to half of the file was not requested until `--dead-after`. It had first been suspected in a run of 10,000 nodes.

**The cause.** A file makes one offer in each round. That was a second fetch of the paused pieces, which `prudent` then refused, by a stricter test than the one that chose it.

**The fix.** If that happens while nothing else of the file is under way, the pieces that were never fetched are offered in its place.

**Other places checked.** An offer that the slack cannot pay for already fell back on those pieces.

**The tests.** `TestPausedFetchersLeaveNoPieceUnrequested`. Its first version passed without the fix, since its origin sent all fresh pieces within the two seconds for which they go first anyway.

**What is left.** In 5 of 96 sites of real daemons, one to three pieces were still not requested. They were under leases that a paused fetcher had been sent, and had not begun: woken while all
other daemons were paused, the fetchers asked for exactly those pieces each time. The coordinator counts such a piece as paid, since the origin may have sent it, and the slack does not cover them all.

No fix was tried. A fetcher would have to say that it begins, and be heard, before each request, and could still be paused just after that. `TestLeasesThatPausedFetchersHadNotBegunHoldUpNoPull` is expected to fail.
