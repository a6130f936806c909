# A fast link again, and Dragonfly

8 January 2027

A late machine [took 1.7 times curl's time](filling-a-fast-link.md), and Dragonfly's Rust client was faster. [Huge pages](huge-pages-on-tmpfs.md) were the largest step; these are the others.
The scripts and switches are in daf90e55. Unless noted, both ends share one idle machine of 32 Zen 3 cores, and every copy is compared.

| 8 GiB in 16 shards, tmpfs | Seconds | CPU s/GiB, receiver and sender | Peak, MiB |
|---|---|---|---|
| 16 curls, beside the last rows | 0.95, 0.90 | | |
| 1e4ae05 | 3.27, 3.37 | 5.46 + 1.26 | 119 |
| 134cab5, in an earlier batch where curl took 1.04 and 0.95 | 1.80, 1.74, 1.73 | 3.06 + 1.34 | 120 |
| Huge pages | 1.43, 1.42, 1.49 | 2.27 + 1.13 | 162 |
| **And pieces in order** | 1.40, 1.42, 1.33 | 2.49 + 1.24 | 179 |
| The same from three holders | 1.36, 1.31 | 2.49 + 1.27 | 181 |

That is 1.5 times curl, on the line of the target: in other batches curl took as little as 0.83. The pull now runs at 9 GB/s from 0.25 s on, which takes all 32 cores.

## Each step

**Pieces in order.** With random pieces, every huge page is needed in the first half second, which ran at 3 to 5 GB/s. Chance only serves trading, so above 700 MB/s a node with nobody to trade with takes
the earliest 64. The CPU rose, probably because both threads of each core are now busy throughout. Disks gain more:

| 4 GiB in 16 shards | Random | In order |
|---|---|---|
| Onto ext4, seconds | 2.32, 2.28 | 2.17, 2.04 |
| From a holder's ext4 with a cold cache, seconds | 1.61, 1.49 | 1.45, 1.36 |
| That holder's CPU s/GiB | 2.07, 1.92 | 1.63, 1.59 |

Sixteen direct `dd`s take 1.68 s to write those bytes and 1.63 to read them, so on ext4 the disk is the limit. Curl takes 0.57 s, since it neither syncs nor reads back.

**GHASH on 512 bits** makes tags at 33 GB/s against 17 on a busy Zen 5. Each byte is tagged twice, so that should save 0.06 CPU seconds a GiB.

**A lease's buffer** fell from a MiB to 256 KiB, since pieces from the origin have no midstates. A lone machine now takes 39 Gbit/s from an HTTPS origin in 179 to 187 MiB, of which up to 64 are huge pages being made.
With flows capped, so that it had about 180 connections, it took 138 and 194 MiB.

**One file from the origin** takes 3.34 and 3.72 s for 4 GiB, or about 10 Gbit/s. OpenSSL's SHA-256 alone would take 2.72 s, or 12.6 Gbit/s. The read-back comes only after the hash.

## What did not help

Seconds, against 1.44 to 1.52 in that batch.

| | |
|---|---|
| All cores at once when an idle daemon gets busy (e09ef9d3) | That batch had it; 1.45, 1.47 without |
| Tight timers | 1.44, 1.45, 1.45, for 0.2 more CPU |
| Nine new links at a time, and one for each 50 MB/s | 1.51, 1.45 |
| A sender that reads 256 KiB at a time | 1.46, 1.44 |
| Two writers in the kernel for each file | 1.35, 1.34; but 1.34 to 1.37 against 1.33 to 1.42 once pieces came in order |
| Direct writes for pieces of 256 KiB, on ext4 | 3.01, 3.05, against 2.51, 2.44 |

A trace had shown that the governor took 0.2 s to add cores, and a pull without it was that much faster. I had measured both while collapses still ran one at a time.

## CPU against 1e4ae05

| Both ends | Ratio |
|---|---|
| Late, tmpfs | 0.56 |
| Late, ext4, shards of 256 MiB | 0.78 |
| Late, loop XFS, shards of 192 MiB, eight busy Zen 5 cores | 0.66 |
| Cold, 10 machines at 2 Gbit/s | 0.66 |
| Cold, 60 machines at 25 MiB/s | 0.77 |

So the target of 0.6 is met only in the first. A cold release's profile is flat but for the whole-file hash, which takes about a fifth with its read: every machine walks it serially, because
pieces spread before anybody knows their states. Machines could wait for one of them to walk it, and check its states in 16 lanes. I estimated a gain of 13%, or 6% without AVX-512, for a new message and a risk
to the tail, and did not build it. Nor did I try direct reads for a holder with a cold cache.

## In a container

The daemon was moved into a memory cgroup (version 1) once it had started, so its idle memory did not count. It pulled 3 GiB onto ext4, on busy Zen 5 cores, and was never killed.

| Seconds | No limit | Limited |
|---|---|---|
| One file, written directly; 128 MiB | 2.61, 2.28 | 2.64, 2.09 |
| 16 shards, through the page cache; 512 MiB | 2.41, 2.15 | 4.03, 2.07 |
| The same; 256 MiB, and 96 | 2.48, 2.72 | 4.65, 3.09; and 3.64 |
| 16 shards from the origin; 128 MiB | | 7.42 |

Files over 2 GiB lose nothing. Smaller ones can lose much more than a tenth, and I did not find why the first of each pair was the slower.

## Dragonfly

Its Rust client 1.6.0 with its scheduler, no seed peer and default settings, against 2003d92e. They took turns on 16 cores of a shared Zen 5, with a load of 20 to 60, on tmpfs that had just been touched.
Each run had fresh daemons, and one `dfget` for each file. CPU is that of all daemons, commands and the scheduler. Dragonfly does not encrypt, and checks only CRC32 unless it is given `--digest`.
A time limit cut the series short; every run that finished is here.

| | Seconds | CPU s/GiB | Peak, MiB |
|---|---|---|---|
| **A late machine, 4 GiB in 16 shards** | | | |
| Kettle | 0.84, 0.84, 0.90 | 2.4 to 2.6 | 130 |
| Dragonfly | 1.76, 1.78 | 2.4 to 2.5 | 314 |
| With `--digest` | 1.99, 2.41 | 3.0 to 3.3 | 431 |
| **One file of 4 GiB** | | | |
| Kettle | 0.90, 0.93, 1.02 | 2.3 to 2.6 | 158 |
| Dragonfly | 3.26, 2.82 | 1.9 to 2.0 | 232 |
| With `--digest` | 6.39, 6.61 | 2.7 to 2.8 | 235 |
| **Ten machines, a cold GiB in four shards, 2 Gbit/s; floor 4.29** | | | |
| Kettle | 4.52, 4.56, 5.14 | 3.3 to 4.3 | 75 |
| Dragonfly | 4.86, 4.91 | 2.1 to 2.8 | 421 |
| With `--digest` | 5.45, 5.72 | 3.5 to 3.9 | 362 |

Every cold run took 1.00 copies from the origin. Two earlier single runs of the first work went the other way: 3.56 s against 2.45 on eight cores, and 2.38 against 1.71 on 16. The load was then
75 or more, and Kettle's writers still waited for huge pages without a limit.

**On oversubscribed cores Dragonfly still wins.** With 16 spinning processes on the same eight cores, 2 GiB in eight shards took Kettle 2.77, 2.65 and 3.07 s, and Dragonfly 2.20, 2.28 and 2.28, for about the same CPU.
The [governor](few-cores.md) is the cause: a starved daemon looks idle, and so keeps few threads. With 1 GiB on such cores, Kettle took 1.75, 2.29, 2.14 and 2.04 s, and Dragonfly 1.46 to 2.01.
A build that takes all cores whenever it is not idle, as `--background` does, took 1.66, 1.48, 1.43 and 1.68. That was not kept, since it gives up what the governor saves on slow links.
Counting the threads' wait for a core as use might have both, and has not been tried.
