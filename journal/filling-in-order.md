# A swarm that is behind must fill in order

2027-01-04

One run with a 140 GB file ended with a tail of two minutes, about one pass of SHA-256 over the file. Three causes
were guessed: a follower too slow for one core, the deduplicating storage moving the change time, and a reflink of
33,000 extents. A second run, before any fix, kept up with the hub and took 594 s on a floor of 560, which leaves no
room for such a tail. So none of the three was it.

The clue was in the first report: the nodes had every piece only 87 s after the hub's last byte. The swarm had fallen
behind the origin. Leases go out in order, so a swarm that keeps up fills in order by itself, as it did in every
benchmark. Once it is behind, rarest first chooses at random from a growing backlog, some early piece is missing
everywhere until the end, nobody learns the [chaining states](whole-file-hash.md), and everybody hashes the whole
file afterwards. That needs no huge file and no odd storage, only machines with slower links than the site's.
`scenarios/slow-nodes.toml` is that case.

The fix is to choose the rarest among the earliest pieces. Worst wait over floor, one number for each run, on a
busy shared machine:

| Choice of piece | 4 nodes, 2 GiB, links half the origin's | 40 nodes, 200 MiB, the same | Warm, 80 nodes |
|---|---|---|---|
| Rarest anywhere, as before | 1.121, 1.152, 1.154 | 1.094 | 1.138, 1.166, 1.140 |
| Within the first word of 64 | 1.036 | 1.075 | 1.235 |
| Within the first two words | 1.044 | 1.079 | 1.146, 1.156, 1.166 |
| One word, but half the time a piece that only this neighbour has, anywhere | 1.027 | 1.082 | 1.228 |
| One word, but anywhere from a sealed neighbour | | | 1.247, 1.296 |
| Two words, once a piece has come without its state (`cfc6f09`) | 1.046, 1.055 | | as before |

Order costs variety, and a warm swarm lives on variety. But there every piece comes with its state, and order buys
nothing. So the rule applies only to a file that holds a piece without one.

The four nodes also took 1.02 to 1.07 times the file from the origin before, and 1.00 after. Probably a run of pieces
now gets its second copy in turn, where before its last piece could wait long enough to look hoarded.

## Not wholly in order

That version harmed a case that I had not run. Two nodes start, and 28 join when 60% is in. The newcomers get leases, but want
only early pieces from each other, so the newest pieces stopped spreading and the first two waited for them. A second round,
on a busier machine, varied how many requests may go anywhere:

| Requests that may go anywhere | The first two nodes' waits, on a floor of 16 s | 4 slow nodes, over the floor |
|---|---|---|
| All, as at first | 17.2, 16.7 | 1.165, 1.181 |
| None, two words | 18.4, 18.7 | 1.063, 1.071 |
| Half; else two words | 17.3, 16.8 | 1.065, 1.115 |
| Half; else one word | 16.8, 17.0 | 1.050, 1.063 |
| **A third; else one word** | 17.1, 17.5 | 1.066, 1.077 |

Runs this short cannot separate the last two; arithmetic does. If a share *r* roams, the unbroken prefix lacks (1 − *t*)^(1 − *r*)
of the file when *t* of it is in, so it speeds up without limit at the end and the hash falls behind. With a hash five times as fast as
the link, that tail is 1% of the download for a half, and about 0.1% for a third.

Order had one more cost. In a site of two, the first node's new runs got no second copy while the other caught up, so it was
benched for hoarding them, and the site fetched them again: 1.18 to 1.21 times the floor in three runs of five, against 1.05 to 1.08
without order. A run now counts as hoarded only once another member has got near it. Ten runs then gave 1.02 to 1.03.

With 140 GB the row then ended 1.3 s after the hub's last byte. With node links below the origin's, the tail was 9.5 s of 773, ten times
my estimate. In a site of two, half of each node's pieces come from the origin, far ahead, and the lab's volume reads back slowly.

Only the two versions that were on main were committed. The rest were a few lines behind a switch.

## Roaming has to stop (2027-01-05)

The arithmetic above says what is wrong: any share that roams until the end thins out the gaps, so the prefix has to advance
ever faster, and the tail grows with the file. The last word of 64 pieces is also a whole GiB in a large file.

Now no request roams once the node holds more beyond its first gap than it still lacks, and the pieces that compete
span at most 256 MiB. The hash then needs only about twice the link's speed. The rule applies only with more than 256 MiB
beyond the gap, so small files and swarms that keep up are as before. One run each, on a quiet machine:

| | Last piece to seal, s | Worst wait / floor |
|---|---|---|
| `slow-pair`, 16 GiB, before | 0.84, 1.14 | 1.068 |
| after | 0.09, 0.14 | 1.045 |
| `slow-nodes`, 4 GiB, before | 0.07 to 0.30 | 1.026 |
| after | 0.13 to 0.20 | 1.031 |

In a model of 140 GB with a hash four times as fast as the link, 0.8 to 2.0 GiB were left to hash at the last piece, and now
under 0.5. The model is a unit test. The real 140 GB run was not repeated.
