# A server that counts requests

Found by: a tester of the clients, on real daemons.

**How it showed.** Behind nginx's `limit_req` of two requests a second, a file of 24 MiB was a third done after 45 s. One GET would have brought it at once.

**The cause.** Leases begin at about a piece, are sent in parallel, and grow only with the rate that they see. Each is followed by a request that confirms the ETag.

A server that turned them away counted as failing, and was then asked for one piece at a time.

**The fix.** Each refusal doubles the length of the release's leases, and each delivery halves it. None is longer than half the slack, so a silent fetcher can still be worked around. At four requests a
second, 24 MiB took 20 requests and 11 s where the refusal is a 503, and 26 and 19 s where it is a 429.

**Other places checked.** S3 and registries get the same. The hub does not, since its ranges come from a store that does not count them.

**The cost.** After an outage that was stated by 503s, the first leases are long, and spread later.

**The test.** `TestAServerThatTakesFewRequestsGivesItsFile`. Its first form allowed three requests in all, and nothing in them showed a limit. Only a client that never asks for a range could pass.
It now refuses three ranges of four, and allows 18 to be served, of which the longest must be just half the slack. Twelve runs took 11 or 12.
