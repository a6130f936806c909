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

## Deltas after real training

`tests/loop/train.py` trains GPT-2 (124M) with AdamW on batches of 4 by 128 tokens, and saves each step after 20 of warm-up. `tests/loop` published those to real daemons in
two sites with `--upload-rate 40MiB`. They sent 0.4 to 5.6% of the bytes in BF16, and 37% in FP32; [the guide](../docs/guides/training.md#save-safetensors) has the table.
So the made-up steps, which change 2% of the weights, are like a learning rate of 1e-5.

## Fetching before the tag appears

A tag appears only once two machines have the files, so workers sit idle for one copy. In 885d5ddc the publisher announced its proposal in the table, and they fetched at once.
These are seconds from the start of `publish` until the last worker had the step, and in brackets until `publish` ended. All daemons shared one machine, which was busy except in the last row.

| Step | Workers | Upload rate | After the tag | At once |
|---|---|---|---|---|
| 48 MiB of random bytes | 10 | 10 MiB/s | 10.5 (5.3) | 10.3 (10.1) |
| 48 MiB, 2% changed | 8 | 4 MiB/s | 0.84 | 0.84 |
| 128 MiB, 2% changed | 20 | Any | 2.4 (0.8) | 2.8 (2.5) |
| 512 MiB, 2% changed | 3 | Any | 2.6 | 2.5 |
| 2 GiB, 2% changed | 20 | Any | 9.4 (1.5) | 9.3 to 9.6 (7.3 to 7.6) |

The workers gained nothing, and the trainer waited up to five times as long, so I removed it. The last row is bound by the processors, at 290 CPU-seconds a step on 32 cores.
Workers with processors of their own might gain, and have not been tried.
