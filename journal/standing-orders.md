# Standing orders are records, and each machine follows them by itself

2027-01-08

## The problem

A trial with PyTorch showed that downloading worked, and a training loop barely did. `prefetch --follow` exited 3 before a name's first tag, gave a late machine nothing
until the next version, never let go of an old one, and died with its terminal. Workers polled: a median of 4.5 s from save to loaded for 383 MiB by the
quickest way found, and 7.3 s through the endpoint.

## Who decides what a machine should have

| Option | Verdict |
|---|---|
| Store the order, and have the coordinator run `prefetch` for ever | Not built. A prefetch polls every member for as long as it stands, and a machine forgets it a minute after the last poll. After a power cut, nothing would protect the files until the site had formed. |
| Turn each version into pins | Not built. A pin unshares its inodes, so each hold would cost a copy. It also overrides the hub's refusal, and somebody would have to unpin on machines that were away. |
| **The order is a record in the table, and each machine compares its store with that** | Chosen. Joining, wiping and relabelling are then no cases at all. |

The table only grew, which suits tags but not a branch that moves for years. So orders and heads are *registers*: the higher generation replaces the lower. Merging stays
commutative, and a test merges the same records in 50 orders.

## Who asks the hub

| Option | Verdict |
|---|---|
| Every selected machine, relying on shared lookups | Not built. It is 330 questions a second to the coordinator at 10,000 machines. A late machine could not learn the commit before the newest. |
| The coordinator | Not built. It may be the one machine without a token, or without a route to the hub. |
| **One selected machine, which the coordinator picks and replaces** | Chosen. It needs the token for the files anyway. A simulated site of 30 makes 6 lookups and 6 calls in 6 intervals. |

Heads need no agreement, since the next look corrects them. The coordinator just merges them, so a branch is followed even while the voters have no leader.
Each site has its own: with one head for the fleet, two mirrors that are out of step would move it back and forth.

## Progress

Asking every machine, as `kettle nodes` does, is exact, but a page that is left open would poll 10,000 machines. Members report changes instead, with a digest of what they take the
order to mean. The coordinator counts a machine as done only if that is its own digest, so an old report can make a machine look late, and never early for a new version.

## When an old version becomes cache

At once would leave a machine with nothing kept if the hub fails just after a push. Only after its successor has arrived would stall for good a store with room for exactly N.
My first rule kept it until the successor was whole or had been refused for lack of room. A reviewer then pushed 60 MiB at a quota of 50, and the machine gave up its last good version for nothing.
Now the old version is cache only during the successor's second request for room, which evicts nothing unless it succeeds.

## How `watch` knows that its reader has moved on

An acknowledgement on standard input is exact, but `watch | while read` could not give it. Holding the last few is no promise to a slow reader. The pipe itself can say:
`watch` writes one line at a time, and asks with `FIONREAD` whether it has been taken. A buffering reader then cannot run ahead. A filter in between can, which `--linger` covers.

## What stayed of `prefetch --follow`

Deleting it would have saved about 250 lines, and broken documented scripts for no gain to their users. It shares its parsing of organisations with `keep`, and its waiting with `watch`,
so it too hears of a tag at once.
