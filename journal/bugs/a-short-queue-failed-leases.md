# A link with a short queue failed leases while it brought bytes

Found by: an independent test.

2027-01-10

**How it showed.** A lone machine behind a link that drops packets got 15 MB/s of 125 from the hub, and dozens of leases failed with "the origin has stopped sending".
It repeats with packets of 60,000 bytes and a queue of two.

**Cause.** On such a link some connections lose several packets in a row, and back off for seconds while the others fill it. The watchdog ended each after 1.5 s, which wasted what the hub had queued for it.
A stall before the first byte, a second stall, or a revocation then counted as a failure of the origin. Three in a row cut the site to one lease.

**Fix.** A silent response is *crowded out* if the same server is sending the node another. It then gets 3.2 s, is asked for again on a new connection up to four times, and is no failure when it is revoked.
Files under 1.75 MiB and origins that ignore `Range` get the wait, but no further request.

**Test.** `TestALeaseDoesNotFailWhileItsServerSendsOthersBytes`. On real sockets, 600 MiB at 60 MiB/s under CUBIC, in four alternating runs on a busy machine:

| | MiB/s | Failed leases | Bytes that the hub wrote, over the size |
|---|---|---|---|
| Before | 31, 31, 32, 40 | 8, 3, 1, 2 | 1.07, 1.10, 1.06, 1.04 |
| After | 39, 49, 42, 42 | 0, 0, 0, 0 | 1.05, 1.02, 1.02, 1.00 |

One `curl` gets 49 to 57 MiB/s there, and eight at once 20 to 48. So the rest of the gap is the price of several connections on that queue. The figure of 15 in 125 did not repeat.

**Cost.** A response that really hangs beside one that flows is resumed after 3.2 s in place of 1.5. A node with a single lease cannot see the others, and fails it as before.

**Attempts.** Asking again without waiting longer also ended the failures, but the hub wrote up to 1.23 times the size, since each hang-up wastes a send buffer. Waiting 6 s gave 1.02, but is longer than a lease may take, so the coordinator would revoke first and pay slack.
