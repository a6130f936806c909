# One rule for a settled file

2027-01-10

A server reads a file as its writer adds to it. Only two looks can show that, and the pause between them must be longer than the writer's. The question is which files must pay for that pause.

| Second look | Catches | Cost |
|---|---|---|
| If the date is within a second of the server's time (before) | Right clocks only | Least |
| Also for a date in the future | A file server that is ahead | None in ordinary use |
| **Unless the date is over five minutes old; also with no date** | A file server that is ahead, or up to five minutes behind, and servers with no dates | A second for each recent version |
| Always | Any clock | A second for the first pull of every URL. A prefix of a million old objects would take twice the requests. |

Five minutes is the skew at which Kerberos, and with it most NFS and SMB, stops working. Beyond it the reads still guard: each is confirmed afterwards, so only a file that is fetched wholly between two writes can be cut. That was a known issue, until [every file got its second look](bugs/a-growing-file-with-an-old-date-was-cut.md).

A version that has stood still is remembered, by the client and through the listing that the coordinator hands on. Without the second, another machine's lookup of 30 fresh objects took 63 requests.

**A moved ETag.** It used to end the wait, as a sign that the store replaces objects in one step. `Server: AmazonS3` was considered as a better sign, but small gateways send that too. Only Amazon's own endpoint is now taken at its word.

**The header of a safetensors file** catches even a writer that rests. Reading it in the lookup would cost a request for each shard at every renewal, so it is checked as the first range arrives, and costs nothing unless it is longer than that range.
Bytes of no known format still pass, since the name alone does not make them wrong.

**A wrong guess.** The dates that a lookup has seen were first kept in an unguarded map, on the word of a comment that a lookup's requests never overlap. The questions about parts do. The race detector found it in one run of three.
