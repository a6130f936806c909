# Fetchers that did not ask

2027-01-05

## The problem

Only a member that wanted a file could be given a lease on it. That failed in three ways.

- In a site where one gateway reaches the hub, a pull on any other machine timed out.
- When one of five pooling sites asked, the other four origin links stayed idle.
- When the first askers had thin uplinks, what they fetched was trapped with them. In `weak-askers`, the machines that asked
  20 s later waited 5.7 times their floor.

## The choice

One mechanism serves all three. A *helper* takes ordinary leases, under the file's ordinary slack, into a cache in memory.
The census counts its pieces like anybody's, so the origin bound needed almost no new rule.

Having the helper pull the whole file would have been less code, but would put 140 GB on a gateway's disk and evict what its
own users want. A cache on disk would need room, recovery and eviction of its own. I did not build either. The cache is a
`storage.File` over memory, so fetching, uploading and coding did not change. The coordinator says what to drop, because only
it knows who else has a piece.

Two jobs do need the whole file on one machine: an audit, and a download from a hub that ignores `Range`. I had overlooked both.
In the simulation, one flipped bit left a site behind a gateway waiting for good. For those, one helper uses its store.

## Lending and the bound

A lender drops what it has fetched, and may want the file later. Capping loans at the slack would keep the bound for nothing,
but two sites could then be only 1.33 times as fast as one. Instead the lender takes its pieces back from the borrower.

At first it went to the origin whenever the borrower did not answer, and sites took up to 1.6 times a file. Now a lent piece counts
as paid, like one on a silent member, for up to `--dead-after`. A helper that was dismissed ten seconds after its only
asker died also threw away the site's only copy of some pieces. It now keeps those for five minutes.

| Real processes, one run each | Worst wait | Origin / size |
|---|---|---|
| `borrowed-links`: one site of five asks; its own link needs 64 s | 13.9 s | 0.21 |
| `sites-ask-in-turn`, the five sites in order | 15.4, 15.3, 11.6, 10.8, 10.2 s | 0.22 to 0.83 |

The second site first took 22.3 s. The site that held the file called itself a lender, so the borrower asked nobody else for
any piece that it had. Later sites are still far above their pooled floor, which assumes that pieces lent earlier were kept.

## Weak askers

Simulated, with 120 MiB over a link that needs 30 s. Ten machines of forty upload at a twentieth of the origin's rate, and ask first.

| The others ask | No helpers | Caches of 8 MiB | Caches of 512 MiB |
|---|---|---|---|
| 2 s later | 30.6 s | 30.4 s | 30.4 s |
| 10 s later | 41.2 s | 31.6 s | 30.4 s |
| 25 s later | 128.2 s | 32.7 s | 31.0 s |
| never | 555.4 s | 32.1 s | 32.1 s |

On real processes `weak-askers` went from 5.67 to 1.14 times the floor. Caches do not cure everything: with only two weak askers,
8 MiB each and the rest 25 s later, the wait fell only from 269 to 119 s.

The hard part was when to begin, since an uplink's estimate is only a lower bound and the origin's is often too high.

| Helpers are tried when the best asker's uplink is under | Askers at a quarter of the origin's rate, with fast downlinks (111 s without) | All links at half of it (64 s without) |
|---|---|---|
| two thirds of the origin's rate | 33 s | 74 s |
| a third | 43 s | 84 s, and 63 s after a change to the swarm |
| a quarter | 161 s | 64 s |
| a quarter, and proven helpers are kept | 33 s | 64 s |

With a single threshold, leases went back and forth between askers and helpers, which was worse than either. Where all links are thin,
other simulated runs still moved by between 7% worse and 27% better.

What the weak askers fetch before they are found out is fetched again, which costs about 7% more origin bytes here. Having a helper
take those pieces from them would save that, at the speed of their uplinks. It is not built.

## Finding the gateway

Asking every member to probe the hub would be 900 requests for each new coordinator. So nobody is probed until a request goes
unanswered, and then four times as many each second. A member counts as cut off only if the hub answered another meanwhile, which
keeps an outage from looking like a firewall. A pull through a gateway takes about 3 s longer the first time.

A member that had ignored a probe was at first left out of the search for ten minutes. A gateway that was probed during an outage was then
not found again, so it is now 30 s.

## Signed links

A helper is handed the hub's link to a private file, and sends the bytes back to whoever named it. Checking addresses as the connection
is made would miss a proxy and a reused connection. So the name is resolved and checked first, and HTTPS is required: if the name then
leads elsewhere, the server there has no certificate for it, and gets no request.

## What a new coordinator knew of loans (2027-01-08)

Recorded runs had a lender take 1.34 to 1.43 copies. We suspected the borrower's restart. But in the last of them, the five pieces that came again for free were exactly those of four helpers,
one of them the coordinator, which had just frozen. Its successor had a quorum without them, and a budget that was current.

That budget had no account for the file, since an account closed when no member held the file, and lent pieces are dropped. They now keep it open. A simulation of that moment took 1.38 copies before.
The two earlier runs were not traced.

## A lender's memory

Two idle lenders reached 364 MiB. A limit of 48 MiB on what is cached for other sites gave 151, and keeping those pieces outside Go's heap 95. The limit cost speed on a fast link: at 2 Gbit/s between sites, a simulated
floor of 40 s took 42.1 s against 40.6. More helpers, as many as hold 3 s of that link, give 40.5.
