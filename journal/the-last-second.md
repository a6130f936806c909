# The last second of a cold release

8 January 2027

## The problem

`cold-60` took 1.030 times its floor against a target of 1.01, and `line-rate` 1.041 against 1.03. [Three quarters of that](where-a-cold-wait-goes.md) is the read-back, which
may begin only after the last piece is synced. Both rows have one file, so no order of shards can shorten it.

## The roofline

32 processes each read their own 512 MiB of tmpfs, on 32 idle Zen 3 cores. Their start is included. The program is in 03cab473.

| GiB/s, all together | Ordinary pages | Huge pages |
|---|---|---|
| The very first `pread`, and tags | 15 | |
| `pread` and tags | 63 to 66 | 71 to 75 |
| The same, 64 KiB at a time | 64, 65 | 69, 72 |
| Tags of a mapping | 69, 70 | 89, 82 |
| A search of the mapping for a byte, with no check | 70 | 86 |

So the limit is the machine's memory, which all the lab's nodes share. The daemons reach about 100 GiB/s. The 30 GiB of `cold-60` then take 0.3 s, and its target leaves 0.2 for everything.
**No build that reads its files back can meet that target on this machine.** The 40 GiB of `line-rate` take 0.4 s of the 0.5 allowed. Two nodes read the same 512 MiB back in 0.03 s.

## What was tried

One run each. *Seal* runs from a node's last piece to its sealed file, and gives the median node's and the slowest's milliseconds.

| | `cold-60`: over floor; seal | `line-rate` | 1,000 nodes, 24 MiB |
|---|---|---|---|
| 9958717, as published before | 1.030; about 410 | 1.041; about 500 | |
| 9d35e39, with all the machine's memory touched first | 1.024, 1.027; 285/375, 286/359 | 1.029; 384/435 | 1.085; 294/674 |
| And tags of a mapping, and all cores for the seal (03cab473) | 1.020; 251/321 | 1.029; 369/394 | 1.091; 217/539 |

**Touching the memory changes the measurement, and not the product.** A virtual machine's first use of a huge page is so slow that the daemon [gives them up](huge-pages-on-tmpfs.md#where-they-lose).
Earlier batches wrote to some of `/dev/shm` first. With 108 of 128 GiB touched, nearly every copy is in huge pages, as it would be on a machine that has run for a while.

**The mapping** (a9d6be78) was kept. It is a tenth to a quarter of the seal where the cores are the limit, and nothing where memory is. On a Zen 5, a GiB costs 0.07 CPU seconds against 0.12.
My first trial showed no gain, since its mappings were not aligned, and the kernel mapped each huge page as 512 small ones. With ordinary pages it gains little or loses, so they are still copied.
It only ever says yes: a piece that differs there, or whose read faults, is checked in the old way.

**All cores for a seal** (8b7925b1) took two nodes' 512 MiB from 25 to 40 ms down to 20 to 23. That commit also let 64 stripes be read at once instead of 16, which took a late machine from 183 MiB to 215 and gained
nothing. Ten milliseconds were not worth cores that stay for seconds after each shard, so both were removed.

What is left of `cold-60` beside the read-back is about 0.15 s, for the first byte, the last piece's spread and the delivery.
A `kettle pull` costs 21 ms of CPU to start, where d29f215 cost 7. That is 0.65 s of 32 cores for 1,000 of them. No package's `init` takes over 0.5 ms, so I found nothing cheap there.

## The CPU of a cold release

24 nodes on `cold-60`, on a Zen 5 with ordinary pages:

| | Share |
|---|---|
| Writing to tmpfs | 14% |
| The whole file's SHA-256, and reading for it | 11% and 4% |
| AES-GCM, both ways | 12% |
| Sockets | 11% |
| Go's scheduler and monitor | 12% |
| Pieces' hashes and tags | 7% |
| The loop | 5% |
| The read-back | 4% |
| Reading to send | 4% |

It is flat. With touched memory, and so huge pages, 9d35e39 costs 5.7 s/GiB on `cold-60` where 6.4 was published, and 3.9 on `line-rate` where 5.1 was. The next largest step would be
[to share the states of the whole-file hash](a-fast-link-again.md#cpu-against-1e4ae05), which needs a new message and was not built.

## Other targets

| Work | Result |
|---|---|
| A late machine, 8 GiB in 16 shards, idle Zen 3 | 1.35, 1.37 s; curl 0.83, 0.83; 183 MiB |
| The same from a local HTTP hub | 1.90, 1.80 s, or 37 Gbit/s; 182 MiB |
| A late machine, each flow capped at 5 Gbit/s (03cab473) | 1.69, 1.76 s, or 40 Gbit/s; 16 curls 1.84, 1.79. One `htb` carried all flows, and was probably the limit. |
| 4 GiB from an HTTPS origin, on 16 busy cores | 2.22, 2.47, 1.87 s; 144 to 204 MiB |
| 3 GiB in 16 shards onto ext4, eight busy cores, no limit | 1.95, 2.19, 2.15, 2.18 s |
| The same in a cgroup of 512 MiB | 3.36, 2.44, 2.29, 2.27 s. The median loses 9%. As [before](a-fast-link-again.md#in-a-container), the first in a new cgroup is slow, and I do not know why. |
| CPU s/GiB of both ends, 3 GiB on tmpfs, busy Zen 5 | 2.4, 2.5; with AVX-512 switched off 3.0, 2.9; 1e4ae05 without it 5.1, 5.3 |

The Zen 3 has no AVX-512, so every published row is of a machine without it.

## Afterwards

Three runs of eae645d, with touched memory, took 1.020 to 1.022 on `cold-60` and 1.028 to 1.030 on `line-rate`. Most of the step from 1.030 and 1.041 is the method's.
