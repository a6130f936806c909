# A server that counts requests

Found by: a tester of the clients, on real daemons.

**How it showed.** Behind nginx's `limit_req` of two requests a second, a file of 24 MiB was a third done after 45 s. One GET would have brought it at once.

**The cause.** Leases begin at about a piece, are sent in parallel, and grow only with the rate that they see. Each is followed by a request that confirms the ETag.

**Still open.** Leases would have to grow when a server refuses requests, which changes how the site finds its origin's rate. That has not been tried.
`TestAServerThatTakesFewRequestsGivesItsFile` shows it.
