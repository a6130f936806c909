# What ready means

## The problem

`/readyz` answered 200 whenever the node had a coordinator. But a node that can reach nobody coordinates itself. A member
that restarted with the wrong key was ready at once, so a rolling restart would carry that key to every machine. After
`--split-wait` each of them would also give up the rest of its site, and fetch its own copy of every release. A node whose
address had gone or whose disk was frozen was ready too.

## The options

| Ready when | Why not |
|---|---|
| The node has a coordinator | This was the bug. |
| It also has a peer | A site of one is never ready, and two nodes with the same wrong key vouch for each other. |
| No seed or member has refused its key | One bad machine makes the whole site unready, and the rollout of the fix stops too. |
| Its coordinator has a majority | Chosen. |

These were judged by their cases and not measured. A majority is already what a node needs to use the origin, so ready
now means that a pull there can finish. It also settles the first boot with no rule of its own: seeds that refuse
connections are not counted, and the others form a majority as they start. Followers learn of it from one new field in
the heartbeat. An older coordinator never sets it, so its followers behave as before.

The first guess was that this is enough. It is not: a minority becomes a majority of itself after `--split-wait`, so the
rollout would only have paused for ten minutes at each step. That wait is meant for members who may be dead, and a
member that answers with another key is alive. So a minority no longer counts such an answer as silence. A majority still
does, or one bad machine would hold up the files that it had. The price is that both halves of an evenly divided site
wait until someone corrects the key, and say so.

## The disk and the address

Both are tried when `/readyz` is asked, so an idle node writes nothing. The disk gets one small write and a sync, shared
between callers because it cannot be interrupted. A disk that is merely slow can fail this, which delays a rollout and
harms nothing else. The hub is left out, because its outage would make every machine unready at once.
