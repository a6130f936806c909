# The whole-file hash without a tail

2027-01-04

A file is sealed only when its plain SHA-256 matches the hub's digest, and SHA-256 is sequential. Pieces
arrive rarest first, so for a late joiner the contiguous prefix stays near zero until the last few pieces
are in. A hash that follows the prefix then does nearly all its work after the download.

Two designs were run. *Streaming* reads pieces back as the prefix grows. *Chained* sends each piece with
SHA-256's state at its start, so that the receiver computes that piece's link while the chunks are hot, and
at the end only joins the links. Streaming is what chained falls back to for a piece without a state, so both
stay in the code and there is no losing commit.

`BenchmarkLateJoiner` writes 4 GiB in random order from eight writers, on tmpfs. Three runs each, at commit
dec5218, on a 32-core machine that had other work (load 4 to 12):

| Cores | Design | Last piece to seal | Whole download |
|---:|---|---:|---:|
| 32 | streaming | 3,848 to 3,914 ms | 6.56 to 6.65 s |
| 32 | chained | 0.3 ms | 2.59 to 2.66 s |
| 2 | streaming | 3,657 to 3,692 ms | 6.16 to 6.38 s |
| 2 | chained | 0.3 to 0.4 ms | 3.31 to 3.40 s |

    TMPDIR=/dev/shm go test ./internal/storage -run '^$' -bench . -benchtime 1x -count 3 -cpu 32,2 -mib 4096

The streaming tail is the whole file at 1.1 GB/s, which would be two minutes for 140 GB. Chained costs 32
bytes a piece on the wire and in the ledger, and needs no trust, since a link is crossed only from the true
state.

The states also make recovery parallel. `BenchmarkReopen` proves the sealed 4 GiB again, whole-file hash
included, in 0.24 to 0.30 s on 32 cores and 2.7 to 2.8 s on two.

What this does not solve: in a cold release nobody knows a piece's state until the prefix before it has
arrived somewhere. There the frontier still reads pieces back, and keeps up only if the origin is fetched
roughly in order, and [the swarm fills in order](filling-in-order.md) too.
