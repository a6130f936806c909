# Callers are independent

2027-01-05

## The problem

The coordinator knows one want for each machine and file. The node fetched with its newest caller's repository and token, and
whatever the origin answered ended or delayed every caller's pull. Testing from outside showed both: a revoked token failed
another user's pull, and a private repository that answered 404 stalled a public one's and printed its name there.

## The options

These were judged by their cases. Only the last was built.

| Option | Why not |
|---|---|
| Tell the coordinator of every caller | Its state would follow callers and not machines, and it would learn more of them than it needs. |
| Keep the oldest caller | The same fault, with the users in the other order. |
| Fail a caller at its first error | A caller may have a file from peers while its own source is down, so it may have it from a neighbour's source too. |
| Keep each route's last failure on the node | Chosen. |

A route is a place at the origin together with a token. Leases take the oldest route that has not failed, and routes that all
fail take turns. A lease that is revoked for being late also passes the turn on. The site hears of a failure only when no
route is left, with the name taken out, and a refusal ends only the callers who were refused.

## What else it took

The coordinator backs off by release, and a release was a set of digests. A mirror that answered `Retry-After: 3000` would
have paused the original too, so a release's number now includes its repository or URL.

At first the node told the coordinator of every change of route. With two routes that both failed, the release then changed
at each failure, the backoff began afresh each time, and the node asked the hub again within a millisecond. A test that
passed, but took 62 s, showed it. Now the coordinator hears only of a change to a route that has not failed.

A source that serves wrong bytes still costs its neighbours one repair, since nothing shows the fault until the file is whole.
