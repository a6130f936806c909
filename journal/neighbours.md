# How many neighbours, and how often to tell them

2027-01-04

All figures are single runs on a shared machine. The same build of warm-200 gave 1.31 and 1.49 at different loads, so
only large differences count.

## The slowest node had the fewest neighbours

One holder and 199 pullers on equal links: the median finished at 1.16 times the floor and the last at 1.31. Everyone's
uplink is full in that scenario, so a node gets about the sum of its shares of its neighbours' links. A late arrival
with four neighbours, each shared ten ways, falls behind for good.

| Design | Worst wait / floor |
|---|---|
| Dial 4, content with 8 (`d29f215`) | 1.31, 1.49 |
| The same, never asking twice | 1.45 |
| Dial 6, content with 12 | 1.22 |
| Dial 4; up to 12, 14 or 20 while behind | 1.21, 1.24, 1.20 |
| Up to 16 while behind, and at most 8 or 4 senders at once when waits are long | 1.46, 1.75 |

I kept "up to 16 while behind". It costs nothing in a cold release, where nobody is behind and each neighbour is one
more to tell of every piece.

My first guess was waste from asking twice. It was under 1% of the bytes. My second was that fewer, faster transfers
would move each piece on sooner, and spare slow links their packet loss. That was the worst thing I tried: with few
senders, two nodes often pick the same one, and links idle. It did not help slow links either (1.15 and 1.18, against
1.06 to 1.19 without).

What is left over the floor is the depth of the mesh. The holder sends each piece once in about the floor's time, and
the last pieces then need three or four hops, each shared a dozen ways. That shrinks as a file has more pieces.

## Waking a neighbour costs more than hashing

In a profile of the cold release, waking threads and switching between them cost more than the whole-file
hash. Each piece was announced to each neighbour at once. News now goes out in batches, every hundredth of the time
that the download has taken and at least ten times a second, and at once for the last 16 pieces, where delay is felt.

| CPU s/GiB, cold, 60 nodes | 1 core each | 2 | 32 |
|---|---|---|---|
| At once | 6.5 | 7.3 | 10.9 |
| In batches | 5.8 | 6.5 | 8.7 |

The columns differ more than the rows, which led to [few cores](few-cores.md).

## Slow links

With 8 of 30 nodes on links a third as fast as the origin's, the worst wait ranged from 1.06 to 1.25 times the floor.
I looked for waste and found little. There were two causes, and both were tails.

A slow node's last megabyte took up to 4.5 s. A request is late after four times the usual wait, and behind a slow link
the usual wait is seconds. Now the last pieces are asked for again as soon as the node's intake falls to a third of its
usual. And the fast nodes ended up to 1.4 s after the origin's last byte, because slow nodes stayed fetchers: they fetch
an eighth of the link as well as anyone, and only pass it on slowly. A node now says when it is behind, and is passed
over. Four runs then gave 1.06 to 1.08.

My first rule for "behind" also fitted everyone who waited on one slow fetcher, which kept that fetcher in work. The
simulation's cost test caught it. It now takes three suppliers to be behind.

## A link far thinner than the rest

An independent check had 3 of 40 nodes on 640 KiB/s, beside 12 MiB/s. They took in 1.3 to 1.4 times what they needed, and waited that
much over their floors. Sixteen senders into so thin a link lose packets, TCP leaves one link after another silent for over a second,
and each silence looked like a failed neighbour: 155 pieces of 240 were asked for twice.

| Slow nodes' wait over floor | |
|---|---|
| As it was | 1.15 to 1.46 |
| Never asking twice | 1.12 to 1.81 |
| Asking for only a second's worth at once | 1.38 to 1.64 |
| Both | 1.01 to 1.07 |
| **Both, once stuck links have been seen to start again** | 1.01 to 1.04 |

My first two cures each limited the asking twice, and did nothing. Neither half works alone, which is also why capping senders failed above.

The hard part is knowing when. A failed neighbour does not start again, so two links that do are the sign. But in a swarm of 100 on equal,
full links it is the senders that lose packets, and the rule took that from 1.2 times the floor to 1.8 and 1.9. So it holds only while most
neighbours have sealed the file. That swarm then gave 1.19 to 1.24, against 1.17 to 1.23 without the rule.
