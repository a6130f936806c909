# Ranges come from holders

8 January 2027

**The problem.** The endpoint sent nothing of a file until it had sealed all of it. Eight bytes of a shard took 4.7 s, and `get_safetensors_metadata`
downloaded a whole model. A machine with a small store got 507 for any range.

## What a range moves

Only the last was built. The others lost on argument, or on figures from an earlier trial with a mount.

| Design | For | Against |
|---|---|---|
| Want single pieces in the swarm, and store a partial file | Readers supply each other, so no rule has to choose between ranges and the swarm | Room, eviction and reports all count whole files. A small store would have to evict pieces. |
| Whole pieces from a holder, in a bounded buffer | Few new messages | In pieces of 4 MiB, a stage of 440 MB moved 465, and a tensor-parallel rank's 275 MB moved 1,289. Eight slow clients on pieces of 16 MiB fill 128 MiB, and more would thrash. |
| Exact bytes, checked only by the holder | The least code | The reader checks nothing. |
| **Blocks of 16 KiB, checked against the Merkle tree** | No cache of data, and nothing is moved twice | The holder reads and hashes a piece once more, to make its leaves: 1.4 CPU seconds a GiB against the swarm's 0.85, on a busy machine. |

The piece hashes are a holder's word, unless the listing has a root. A hub's SHA-256 cannot vouch for a part of a file. A member that lies on purpose
could already answer a lookup falsely, so it gains nothing.

## When the whole file is better

Readers pass nothing on, so a crowd would take many copies from one holder. Twelve machines each read a quarter of 160 MiB from a holder at 20 MiB/s:

| Rule | Seconds | Moved, over the tensors |
|---|---|---|
| Always fetch the file, as before | 9.6 | 4.0 |
| Switch once the holder's readers have asked for 9/8 of it (ab077454) | 24.0 | 4.7 |
| **Switch once three machines read the same pieces** | 10.3 | 4.1 |

I expected the second to cost at most double. But by then the readers were half done, and the swarm began from nothing. Overlap shows at the first tensor. Two
machines stay on ranges. So three replicas of a stage miss the target of 1.2 if the model is one file. In many shards, they fetch just the shards that they touch.

Three machines that read one small part thus took the whole file, although their holder would have sent far less than a copy. Up to five readers now stay on ranges until they have together asked for more than
the file, which at worst doubles their time. Three that read an eighth move just that. Six or more switch at once, as in the table.

A download in chunks is the other case. hf_transfer, for 512 MiB from a holder at 100 MiB/s:

| | Seconds |
|---|---|
| Before | 6.03, 6.01, 5.97 |
| Passed through, in the runs where the first rule missed it | 5.20, 5.22 |
| **Fetched whole** | 5.94, 5.83, 6.05 |

Passing through is faster, but leaves no copy for the next download or for other machines, and two at once would take twice as long. The first rule waited
for chunks one and two, which a hundred parallel requests seldom bring first. It now also takes the probe `bytes=0-0` as a sign. This is a guess, and a wrong
one costs what every range cost before.

## A file that nobody has

There is no sound way to serve its header early.

- SHA-256 says nothing about a prefix until the last byte is in, and the hub lists no other hash of a part.
- The first piece from the swarm [was tried](bugs/a-header-from-a-stranger.md), and let a stranger's bytes through.
- Relaying the range to the caller's own repository would give what the hub gives, unchecked. A client could keep a flipped bit and resume after it. And 600 machines
  that look at 200 shards would make 120,000 requests outside any lease.

## Holders in other sites

They were left out at first, since only leases were counted against `--wan-rate`. The recorded check then found whole files moved for a few bytes, eight times in two runs.

| Design | Against |
|---|---|
| Each reader keeps to the rate by itself | The rate is for the whole site. |
| The hashes from the other site, and the bytes from the origin | Nothing would cross, but every reader's bytes would count against the origin bound, on top of a later copy. |
| Find holders by the sites' usual poll | That has the holder open the file, and perhaps hash all of it. |
| **Pass the question on, and have the coordinator count each 2 MiB at most, in the leases' own bucket** | A round trip inside the site for each of those. Ranges go ahead of leases. |

Only the last was built. Once a site's ranges have cost more than the file, readers with room fetch it. With `--remote` alone, the promise that no piece crosses while the origin works
still holds, so only files with no origin are read across. The test that had been expected to fail gave both sites one name, and would have failed whatever was built.

## A stored file

Opening a stored file reads all of it, if it has gained a link or an hour has passed. The response checks each byte anyway, so the endpoint now opens a file only after
a piece has failed. The price is that a slow repair stalls a response that has begun, where the client used to be kept waiting.

## Whole downloads

A whole download from a peer was fetched first and sent afterwards, [until later](sending-as-it-arrives.md). With a holder's piece hashes it could be sent as it arrives. That was not built: a warm swarm fills
in random order, whole downloads would lose their check against the hub's digest, and the hub's client is itself the limit. Seconds for
`snapshot_download` 2.10, on tmpfs and a busy machine:

| | From the stand-in hub | Stored here | From a peer |
|---|---|---|---|
| 1 MiB | 0.04, 0.03 | 0.03, 0.03 | 0.05, 0.04, 0.05 |
| 200 files, 8 MiB | 1.21, 1.21 | 1.11, 1.18 | 1.24, 1.19, 1.07 |
| 2 GiB | 5.19, 5.83 | 5.40, 6.65 | 6.54, 6.18, 5.88 |
| 2 GiB in 16 shards | 5.40, 6.28 | 5.99, 6.21 | 6.08, 6.47, 5.97 |

## Against a plain file server

Seconds for 2 GiB on loopback and tmpfs, with eight cores of a busy machine, one run each. The plain server is Go's, with `sendfile`.

| | From a peer, before | From a peer | With no room | Stored here | Plain server |
|---|---|---|---|---|---|
| The first 100 kB | 1.43 | 0.009 | 0.007 | 0.002 | 0.003 |
| A fifth, in 40 ranges | 1.78 | 0.45 | 0.37 | 0.23 | 0.21 |
| The second half | 2.08 | 0.87 | 0.99 | 0.45 | 0.59 |
| All of it, by curl | 2.58 | 2.60 | 1.73 | 0.76 | 0.64 |
| aria2c | 4.81 | 5.14 | 3.26 | 2.94 | 3.49 |
| hf_transfer | 3.94 | 3.20 | 2.44 | 2.19 | 2.17 |

A fast client's whole download from a peer remains the worst gap. aria2c takes the same path as before: behind 100 MiB/s it took 5.84 to 5.96 s, against 5.95 to 6.16.
Of 16 MiB, the header took 0.007 s against 0.048. Forty ranges of 84 kB took 0.075 against 0.058, since each now costs a round trip.
