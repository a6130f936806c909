# One way to call a node, the coordinator or a site

**The problem.** Ten files matched replies to requests by hand, each with its own IDs, timer and idea of when to ask again. `NameRequest` held 13 calls that shared one reply of 27 fields, so nothing said which fields a
call could get. Package `names` searched for other sites beside `coordinator/federation`, which does the same. Each new question to the coordinator needed a frame number, a callback in `core.Config`, a map of waiters and a timer.
A review counted these. One known issue came from them: a list of files that needed over 4 s between sites was cut off by a fixed deadline, two hops from the caller.

**The design.** Package `node/call`. A request's type names its reply's type by a method, so `call.Node`, `call.Coordinator` and `call.Handle` are checked by the compiler. A new call is two structs, one line for that method,
one row in a table, and its handler.

| Question | Option | Verdict |
|---|---|---|
| How is a body identified? | A frame number each | There are 255, and two per call. |
| | **Its type's name, inside one `Call` or `Reply` frame** | About ten more bytes. A test ties each name to the protocol's pages. |
| How does a call reach the coordinator's state machine? | Through a link inside the session, like the others | One path for all. But a coordinator's own checkpoint would overtake its own report, which goes round a loopback link, and each call would cost the coordinator a goroutine. |
| | **On the session itself** | It follows the member's reports, shares a group leader's bundles, and needs no I/O, so the simulation can use it. |
| When is a request repeated? | On a timer, as before | A slow coordinator counted a crossing twice, and got more work the slower it was. |
| | **Only in a new session, or if the server says "again"** | Sessions lose nothing. The price: every path in `coordinator/calls.go` must answer, and a search of other sites needed a timer at the coordinator. |
| May it be repeated after it may have arrived? | **Only if its row says so** | Forgetting the mark costs an "outcome unknown", and never a second effect. |
| What renews a deadline? | Any bytes on the link | A poll that is queued behind a 30 MB list would wait for all of it, and its site would count as silent meanwhile. |
| | **The call's own long message, or its handler's word that a further call moves** | A link with a long message takes no new calls. This replaced three mechanisms: late links, late replies that were absorbed without a caller, and a second kind of call for lists. It cured the known issue. |
| Who finds other sites? | A table in `call`, fed by replies | A second search again, and the simulation runs only the federation's. |
| | **The federation's polls** | `call` only remembers which addresses have just failed. |

Only the chosen options were built. The others were rejected on paper.

**What was left alone.** Commands, prefetch orders and comparisons get many replies to one request, and each has its own policy for repeats. They share only `call.Inboxes`. Ranges and parcels match replies on their own links,
where a reply is bulk data. `names/sites.go` still exchanges tables with each site every 2 s: it no longer finds sites, but a lookup needs an answer that the other site's voters gave after the request, and a poll cannot carry that.

## Lines

| Product code | Before | After |
|---|---:|---:|
| `names/calls.go` | 360 | 112 |
| `names/sites.go` | 278 | 236 |
| `ranges/holders.go` and `crossing.go` | 162 | 109 |
| `node/checkpoint.go` and `pace.go` | 184 | 165 |
| `fleet/issuer.go` and `jobs/console.go` | 502 | 481 |
| `node/call` | | 789 |
| `wire/call.go` | | 165 |
| Net change, over all files | | **+690** |
| Callbacks in `core.Config` | 13 | 10 |

**The review expected to save 600 lines, and was wrong by 1,300.** Most matchers were 15 to 40 lines. Typed messages cost more than one shared struct, and the new package does what none of them did: progress across hops,
at-most-once, and a bound on memory. The gain is one owner for those rules, and a cheap next call.

`BenchmarkACall`, in memory and with encoding at both ends, takes 26 to 32 µs, and 32 to 39 µs while the server has 10,000 other calls under way. Both make about 51 allocations. The machine was busy.

## What went wrong

- **A member spent a full site's reserve.** A node that answers but cannot speak for its site is tried last. Before `kettle init` every node is one, so for a minute calls could go to a member instead of the coordinator. Only a coordinator knows that
  its voters' disks are full, so the member committed another site's changes, and `unpublish` then had no room. A black-box case failed in three of four runs, and no unit test did. The old search had hidden this bug by returning to the coordinator
  after each reply. A member now passes such a change on (`TestEveryNodeOfAFullSiteRefusesTheChangesOfAnother`). The rule: any node may get a call to its site.
- **The first version encoded requests under its lock**, as the old code had. But now the loop takes that lock, and a 32 MiB request would have stalled it.

## Protocol 5

The break let two messages become fields of `Poll` and `SiteStatus`, which removed the coordinator's memory between them. The handshake did not change. A site with daemons of both 0.3.0 and protocol 5 was run: each side's `doctor` names
the other's machines with their protocol, as does the new side's `nodes`. `TestARolloutThatWaitsForReadinessCrossesABreakInTheProtocol` keeps that.
