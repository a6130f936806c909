# Handshakes on a congested link

When a fetcher's link drops to 64 KiB/s, a dozen responses from the origin queue about three seconds of data on it. A
probe then takes some seven seconds: a handshake, a question and an answer, each behind that queue. Searches of pairs of
faults found two ways in which this broke the origin bound.

**A live member was given up early.** In a site of two, both links were throttled for 6 s and the session was lost. A cut
followed before any probe had been answered. The coordinator counted the throttle as silence, gave the member up 10 s
into the cut with `--dead-after 15s`, and repeated its audit: 2.77 times the file. The probe's handshake had been
completed 3 s after the last message, and only a running node with the fleet key can complete one. That now counts as a
sign of life, but only once in each silence. Otherwise a process that accepts links and never answers would never die.

Restarting the count whenever the member's machine stops accepting connections was considered and not built. On a real
congested link the acceptance is queued too, so it would have helped only in the simulation.

**A live node could not rejoin.** After a cut had healed, a throttled node yielded to the site's coordinator, waited 2.4 s
for its answer, and led again. That closed the link whose handshake was under way, and the cycle repeated for 21 s while
the site fetched its pieces again: 1.38 times the file. A node that has just yielded now lets an accepted handshake
finish, for up to 10 s, and rejoined in 7 s. The price is that wait if the other coordinator freezes at that moment.

Both schedules are written out in `lab/sim/pairs_test.go`, and each fails without its rule.

| Schedules that failed, of 6,000 | Before | After |
|---|---|---|
| `--pairs` | 3 | 1 |
| `--helpers` | 2 | 1 |
| plain | 0 | 0 |

The one left with `--pairs` was still making progress when the simulation gave up on it: it waited for `--split-wait` and
then for the hub to honour `Range` again. The one with `--helpers` has a site that can no longer find the site to which it
lent pieces, which [is known](../docs/design/simulation.md#what-it-still-finds).
