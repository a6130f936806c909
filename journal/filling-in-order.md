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
| **Two words, once a piece has come without its state** | 1.046, 1.055 | | as before |

Order costs variety, and a warm swarm lives on variety. But there every piece comes with its state, and order buys
nothing. So the rule applies only to a file that holds a piece without one. Two words rather than one, because a crowd
that joins a half-finished release is under the rule, and is much like a warm swarm.

The four nodes also took 1.02 to 1.07 times the file from the origin before, and 1.00 after. Probably a run of pieces
now gets its second copy in turn, where before its last piece could wait long enough to look hoarded.

What remains is the hash of up to 128 pieces at the end, 2 GiB at the largest piece length, for a machine whose own link
is its floor. The variants were a few lines behind a switch, and were not committed.
