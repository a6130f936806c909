# Past benchmarks

This was the page of benchmarks until the data path was redesigned. It has every run from the first version up to 525308ee.
[The present page](../docs/design/benchmarks.md) has the figures that hold now.

Kettle is judged by the worst wait of any machine for a verified copy, over the physical floor, and
by the bytes that a site takes from the origin. Every run is of real processes with the default
configuration, TLS and all verification, on fresh content, and the lab hashes every delivered file.
[lab.md](../docs/reference/lab.md) defines the measures. [The journal](separate-machines.md) has runs on more
than one machine.

![Worst wait over floor for each row](past-benchmarks/bench-rows.svg)

These rows are of e39e2c3. Each has three runs on 32 idle AMD EPYC cores, with node data on tmpfs,
by `kettle-lab bench run ROW --kettle new=bin/kettle`. libtorrent ran once.

| Row | Worst wait / floor | libtorrent | Origin / size |
|---|---|---|---|
| `cold-60` | 1.110 1.111 1.116 | 1.124 | 1.000 |
| `cold-60-kill-fetchers` | 1.102 1.117 1.110 | | 1.001 to 1.003 |
| `line-rate` | 1.393 1.382 1.373 | 1.073 | 1.000 |
| `one-to-one` | 7.4, 7.5 and 7.8 s for 4 GiB | | 0 |

**The rest of this page is of earlier builds.** The chart has the latest commit on which each row ran. **Not every row was measured again for this release**, and none on
its last commit. Among the later changes, c6f5485 alters how leases on the origin are timed, and **every delivery is now hashed again**, which adds
1 to 9 s to most rows. [The journal](what-correctness-cost.md) has the rows that were measured since.

| Commit | Runs | Rows |
|---|---|---|
| fae637f | Three, alternating with 4c99ebf | `site-1000`, `line-rate-far-hub`, `warm-200`, `one-to-one` |
| 6d76ce8 | One | `cold-60`, `fleet-900`, `site-1000`, `site-1000-faults`, `slow-nodes`, `even-links`, `busy-week`, `cold-60-freeze-fetchers`, `cold-60-random-faults`, `pool-5-sites` |
| 0bad69e | Three, alternating with d29f215; one of each large file | Every row. For those not named above this is the latest result, and flow control, leases and takeover have been rewritten since. |

In the tables' runs of fae637f and 6d76ce8, every pull finished and every file was right. These got worse or missed a target:

- **1,000 nodes are slower.** `site-1000` took 1.05 to 1.32 times the floor, where 4c99ebf took 1.02, and missed its target of 1.10 in two runs of four.
- **Memory has grown.** Among 1,000 nodes the largest daemon idles at 67 to 71 MiB, up from 40, against a target of 30.
  With its pull it takes 86 to 89 MiB, against a target of 60.
- **`slow-nodes` is slower**: 42 s, up from 38.
- **Four tightened targets are missed**: `warm-200` (1.15 against 1.10), `even-links` (1.11 against 1.08),
  `cold-60-random-faults` (1.15 against 1.10) and `busy-week` (3.3 against 1.3).
- **The random scenarios miss their targets**: 34 of 72 took over 1.3 times the floor, and two did not finish.
- **One second from the last piece to done** was missed for [large files](#large-files), which were not run again.

## Reading the tables

A cell with several numbers has one for each run, in order; none is left out. Columns of
tail, memory, traffic and sockets have only the highest. A row is *met* only if every run was correct
and within both targets, which are given as (wait, origin). *Correct* marks a row without targets.
There are two *baselines*: d29f215, the first commit that did the main job, and 4c99ebf, from before the rewrite. Old runs are
judged by the present targets. [benchmarks/runs.csv](past-benchmarks/runs.csv)
holds every run with its seed, and a test keeps the tables and charts true to it.
[earlier-runs.csv](past-benchmarks/earlier-runs.csv) has the batches of earlier commits, up to O, S, which compares 96fd828 with 0bad69e, and U.

A row's name is its command. As root on Linux, with `iproute2`, `python3-libtorrent` and `curl`:

```sh
benchmarks/run.sh d29f215 HEAD cold-60        # three alternating runs of each, and of libtorrent
benchmarks/run.sh d29f215 HEAD                # every row but the large ones: about two hours
go run ./cmd/kettle-lab bench run cold-60 --others http --repeats 1 --set timeout=40m
go run ./cmd/kettle-lab run scenarios/cold-60.toml   # one run, with its full report
```

Most rows need 32 cores and up to 64 GiB of memory.
[benchmarks/suite.toml](../benchmarks/suite.toml) lists the rows and their targets.

| Batch | Machine | How |
|---|---|---|
| T, V | A fresh virtual machine of 32 AMD EPYC cores, that ran nothing else. | One row at a time. In T, 4c99ebf and Kettle alternate. |
| U | The same. | Six rows at once, which overloaded the machine: both commits took up to 2.4 and 2.8 times the floor. All six runs of `pool-5-sites` and three of `slow-nodes` were stopped and left no data. V repeats these rows alone. |
| P, N | A virtual machine of 32 Intel cores and 125 GiB, otherwise idle. Node data on tmpfs. | One row at a time. In P, baseline, Kettle and libtorrent alternate. |
| Q | The same as P. | Up to five rows at once, which adds a little to their waits and CPU. A pass of the baseline alternates with one of Kettle and libtorrent. |
| R, M | The same, beside fault tests of hundreds of nodes. | Good for correctness and memory. |
| D, E | A fresh virtual machine of 32 AMD EPYC cores and 125 GiB, that ran nothing else. | Only libtorrent's two runs of `warm-200`. |
| shared | A virtual machine of 32 Intel cores, very busy with other work. | Good for correctness, memory and waits that only a link decides. Not for CPU. |

Compare CPU only between runs on one machine. Memory
was written once before the runs, because a virtual machine's first touch of a page is
slow: without that, a first run of `line-rate-far-hub` took 1.37 times the floor, and the next two
1.03 and 1.05 (commit 3145673; those trials are not in the data file).

## At the floor

| Row | Work |
|---|---|
| `cold-60` | 60 nodes start together on 512 MiB, with an origin link of 25 MiB/s. |
| `fleet-900` | 900 nodes in 5 sites; 600 pull 64 MiB in 8 shards, at 2 MiB/s a site. |
| `site-1000` | 1,000 nodes in one site, 48 MiB, 1.5 MiB/s. With `-faults`, a fetcher and the coordinator die half way. |
| `line-rate` | 10 nodes, 4 GiB, 2 Gbit/s. With `-far-hub`, the hub is 80 ms away and gives 50 MB/s a connection. |
| `narrow-hub` | 24 nodes, 1 GiB, 50 MiB/s, from a hub that gives 2 MiB/s a connection. |
| `slow-nodes` | 4 nodes on links of 1 Gbit/s pull 4 GiB through an origin link of 2 Gbit/s. |
| `even-links` | 60 nodes, 320 MiB, with every link at 16 MiB/s like the origin's. |
| `warm-200` | One holder and 199 pullers of 128 MiB, each on a link of 6 MiB/s. It must take no origin bytes. |
| `busy-week` | 120 nodes in 3 sites, five overlapping releases, late joiners and mixed links. |

<!-- table waits floor -->

| Row | Program | Batches | Worst wait / floor | Origin / size | Verdict (target) |
| --- | --- | --- | --- | --- | --- |
| `cold-60` | **Kettle** 6d76ce8 | V | 1.011 | 1.000 | met (1.02, 1.01) |
|  | **Kettle** 0bad69e | P | 1.003 1.004 1.003 | 1.000 1.000 1.000 | met (1.02, 1.01) |
|  | baseline d29f215 | P | 1.021 1.017 1.022 | 1.000 1.000 1.000 | **missed** 2 of 3 (1.02, 1.01) |
|  | libtorrent | P | 1.095 1.077 1.074 | 1.000 1.000 1.000 | correct |
|  | http | shared | 60.119 | 60.000 | correct |
| `fleet-900` | **Kettle** 6d76ce8 | V | 1.019 | 1.000 | met (1.05, 1.02) |
|  | **Kettle** 0bad69e | P | 1.012 1.012 1.009 | 1.000 1.000 1.000 | met (1.05, 1.02) |
|  | baseline d29f215 | P | 1.011 1.016 1.015 | 1.000 1.000 1.000 | met (1.05, 1.02) |
| `site-1000` | **Kettle** 6d76ce8 | V | 1.071 | 1.000 | met (1.10, 1.02) |
|  | **Kettle** fae637f | T | 1.322 1.132 1.050 | 1.000 1.000 1.000 | **missed** 2 of 3 (1.10, 1.02) |
|  | **Kettle** 0bad69e | P | 1.028 1.023 1.021 | 1.000 1.000 1.000 | met (1.10, 1.02) |
|  | baseline 4c99ebf | T | 1.015 1.017 1.025 | 1.000 1.000 1.000 | met (1.10, 1.02) |
|  | baseline d29f215 | P | 1.020 1.017 1.013 | 1.000 1.000 1.000 | met (1.10, 1.02) |
| `site-1000-faults` | **Kettle** 6d76ce8 | V | 1.120 | 1.000 | met (1.25, 1.10) |
|  | **Kettle** 0bad69e | P | 1.072 1.044 1.029 | 1.000 1.002 1.002 | met (1.25, 1.10) |
|  | baseline d29f215 | P | 1.086 1.050 1.040 | 1.000 1.004 1.000 | met (1.25, 1.10) |
| `line-rate` | **Kettle** 0bad69e | P | 1.007 1.007 1.003 | 1.000 1.000 1.000 | met (1.05, 1.01) |
|  | baseline d29f215 | P | 1.030 1.042 1.049 | 1.000 1.000 1.000 | met (1.05, 1.01) |
|  | libtorrent | P | 1.079 1.106 1.058 | 1.000 1.000 1.000 | correct |
| `line-rate-far-hub` | **Kettle** fae637f | T | 1.025 1.033 1.026 | 1.000 1.000 1.000 | met (1.05, 1.01) |
|  | **Kettle** 0bad69e | P | 1.023 1.023 1.025 | 1.000 1.000 1.000 | met (1.05, 1.01) |
|  | baseline 4c99ebf | T | 1.030 1.028 1.026 | 1.000 1.000 1.000 | met (1.05, 1.01) |
|  | baseline d29f215 | P | 1.068 1.072 1.072 | 1.000 1.000 1.000 | **missed** 3 of 3 (1.05, 1.01) |
| `narrow-hub` | **Kettle** 0bad69e | Q | 1.243 1.229 1.213 | 1.000 1.000 1.000 | correct |
|  | baseline d29f215 | Q | 1.296 1.277 1.288 | 1.000 1.000 1.000 | correct |
| `slow-nodes` | **Kettle** 6d76ce8 | V | 1.232 | 1.013 | correct |
|  | **Kettle** 0bad69e | Q | 1.066 1.067 1.069 | 1.000 1.000 1.000 | correct |
|  | baseline d29f215 | Q | 1.163 1.174 1.154 | 1.000 1.000 1.001 | correct |
| `even-links` | **Kettle** 6d76ce8 | V | 1.111 | 1.000 | **missed** 1 of 1 (1.08, –) |
|  | **Kettle** 0bad69e | Q | 1.137 1.118 1.118 | 1.000 1.000 1.000 | **missed** 3 of 3 (1.08, –) |
|  | baseline d29f215 | Q | 1.220 1.385 1.420 | 1.000 1.000 1.000 | **missed** 3 of 3 (1.08, –) |
| `warm-200` | **Kettle** fae637f | T | 1.147 1.125 1.127 | – – – | **missed** 3 of 3 (1.10, –) |
|  | **Kettle** 0bad69e | P | 1.176 1.177 1.198 | – – – | **missed** 3 of 3 (1.10, –) |
|  | baseline 4c99ebf | T | 1.219 1.179 1.210 | – – – | **missed** 3 of 3 (1.10, –) |
|  | baseline d29f215 | P | 1.355 1.409 1.404 | – – – | **missed** 3 of 3 (1.10, –) |
|  | libtorrent | D E | 6.281 8.922 | – – | **failed** 1 of 2 |
| `busy-week` | **Kettle** 6d76ce8 | V | 3.263 | 1.000 | **missed** 1 of 1 (1.30, 1.02) |
|  | **Kettle** 0bad69e | Q | 3.107 2.908 3.172 | 1.000 1.000 1.000 | **missed** 3 of 3 (1.30, 1.02) |
|  | baseline d29f215 | Q | 7.214 9.021 11.179 | 1.000 1.000 1.000 | **missed** 3 of 3 (1.30, 1.02) |

<!-- end -->

`narrow-hub` suffers from sharing the machine with other rows: run as a pair (batch S), 0bad69e took 1.11 to 1.13.

Before batch T, the floors of `busy-week` supposed that each release had the links to itself, which
[the lab](../docs/reference/lab.md#what-is-measured) no longer does, so its ratios cannot be compared across commits. Its longest wait was
59 s on 6d76ce8, 63 to 77 s on 0bad69e and 69 to 76 s on d29f215.

libtorrent has its torrent before the clock starts and one webseed user in the site,
which is its best case. It was run on `warm-200` only twice: it did not finish within the timeout in D, and took 199 s
in E, where it was given longer. Its full mesh may suit such narrow links badly. Plain HTTP was not run on `line-rate`.

## Random scenarios

[The sweep](../docs/reference/lab.md#the-sweep) has 60 draws at real sizes and rates. The 50 smaller ones were **simulated** once each on 7e69a4a.
The median draw took 1.08 times its floor (target 1.05), 18 took more than 1.2, and the worst 4.63. Most of those start at one holder.
[The journal](the-real-range.md) has the larger draws, and compares four with real processes.

## Faults

The work of `cold-60`. The three busiest fetchers are killed at 50% or frozen at 97%; the
coordinator is killed at 50%; or a node is killed, frozen, slowed or cut off about every second.
Waits are those of the nodes that no fault touched. In `reboot-all-20`, every process on 20 nodes is
killed at 70% and started again, and waits count from the first request.

<!-- table waits faults -->

| Row | Program | Batches | Worst wait / floor | Origin / size | Verdict (target) |
| --- | --- | --- | --- | --- | --- |
| `cold-60-kill-fetchers` | **Kettle** 0bad69e | Q | 1.038 1.017 1.053 | 1.002 1.002 1.002 | met (1.20, 1.10) |
|  | baseline d29f215 | Q | 1.056 1.047 1.031 | 1.002 1.001 1.002 | met (1.20, 1.10) |
| `cold-60-freeze-fetchers` | **Kettle** 6d76ce8 | V | 1.044 | 1.004 | met (1.20, 1.10) |
|  | **Kettle** 0bad69e | Q | 1.049 1.076 1.059 | 1.003 1.006 1.003 | met (1.20, 1.10) |
|  | baseline d29f215 | Q | 1.070 1.054 1.073 | 1.001 1.003 1.003 | met (1.20, 1.10) |
| `cold-60-kill-coordinator` | **Kettle** 0bad69e | Q | 1.039 1.022 1.020 | 1.000 1.000 1.000 | met (1.20, 1.10) |
|  | baseline d29f215 | Q | 1.036 1.036 1.059 | 1.000 1.000 1.000 | met (1.20, 1.10) |
| `reboot-all-20` | **Kettle** 0bad69e | Q | 1.053 1.050 1.041 | 1.007 1.005 1.004 | met (1.60, 1.10) |
|  | baseline d29f215 | Q | 1.078 1.078 1.080 | 1.005 1.005 1.005 | met (1.60, 1.10) |
| `cold-60-random-faults` | **Kettle** 6d76ce8 | V | 1.146 | 1.001 | **missed** 1 of 1 (1.10, 1.30) |
|  | **Kettle** 0bad69e | Q | 1.181 1.251 1.179 | 1.008 1.002 1.006 | **missed** 3 of 3 (1.10, 1.30) |
|  | baseline d29f215 | Q | 1.218 1.237 1.157 | 1.006 1.003 1.010 | **missed** 3 of 3 (1.10, 1.30) |

<!-- end -->

Each run of `cold-60-random-faults` draws its own faults, so a few runs say little.

## Sites

Five sites of 10 nodes pull 512 MiB in 4 shards, with origin links of 6 MiB/s and
`--wan-rate 12MiB`. The floor is that of a site alone. The variants have origin links from 1 to
14 MiB/s, links of 2.25 MiB/s between sites, or a site cut off from the others half way. In
`dead-origin-link`, one of three sites that do not pool loses the hub half way. Origin bytes are
those of the site that took most.

<!-- table pooled sites -->

| Row | Program | Batches | Worst wait / floor | Over pooled floor | Origin / size | Verdict (target) |
| --- | --- | --- | --- | --- | --- | --- |
| `pool-5-sites` | **Kettle** 6d76ce8 | V | 0.215 | 1.07 | 0.213 | met (0.25, 0.25) |
|  | **Kettle** 0bad69e | Q | 0.220 0.214 0.213 | 1.10 1.07 1.07 | 0.211 0.210 0.213 | met (0.25, 0.25) |
|  | baseline d29f215 | Q | 0.220 0.220 0.219 | 1.10 1.10 1.09 | 0.215 0.216 0.214 | met (0.25, 0.25) |
| `pool-unequal-origins` | **Kettle** 0bad69e | Q | 0.504 0.489 0.483 | 1.08 1.05 1.09 | 0.485 0.479 0.477 | correct |
|  | baseline d29f215 | Q | 0.503 0.502 0.503 | 1.14 1.14 1.14 | 0.492 0.486 0.491 | correct |
| `pool-slow-links` | **Kettle** 0bad69e | Q | 0.443 0.441 0.443 | 1.03 1.03 1.03 | 0.434 0.434 0.435 | correct |
|  | baseline d29f215 | Q | 0.449 0.447 0.448 | 1.05 1.04 1.04 | 0.437 0.438 0.438 | correct |
| `pool-cut-site` | **Kettle** 0bad69e | Q | 0.618 0.614 0.617 | 3.09 3.07 3.08 | 0.618 0.614 0.616 | correct |
|  | baseline d29f215 | Q | 0.655 0.654 0.653 | 3.27 3.27 3.27 | 0.650 0.649 0.648 | correct |
| `dead-origin-link` | **Kettle** 0bad69e | Q | 1.009 1.004 1.004 | – – – | 1.000 1.000 1.000 | correct |
|  | baseline d29f215 | Q | 1.106 1.125 1.142 | – – – | 1.000 1.000 1.000 | correct |

<!-- end -->

In `pool-cut-site` the worst wait is that of a site left with its own link for the rest of the
release.

## Costs

One holder sends 4 GiB to one puller, uncapped. CPU is that of both. libtorrent 2.0.8 gets its
torrent for free, does not encrypt, and hashes once; Kettle uses TLS and hashes twice.

<!-- table copy copy -->

| Row | Program | Batches | Wait, s | CPU, s/GiB | Peak, MiB | Verdict (target) |
| --- | --- | --- | --- | --- | --- | --- |
| `one-to-one` | **Kettle** fae637f | T | 2.98 2.44 2.45 | 3.93 3.26 3.25 | 45 | correct |
|  | **Kettle** 0bad69e | P | 2.54 2.41 2.43 | 3.92 3.83 3.73 | 23 | correct |
|  | baseline 4c99ebf | T | 3.44 3.17 2.44 | 4.82 4.44 3.32 | 23 | correct |
|  | baseline d29f215 | P | 3.99 3.57 3.75 | 4.70 4.12 4.26 | 32 | correct |
|  | libtorrent | P | 5.07 4.75 3.88 | 7.41 7.27 7.39 | 4161 | correct |

<!-- end -->

libtorrent was not run again, so the first three lines below are of 0bad69e. The others are of batches T and V.

| Target | Measured | Verdict |
|---|---|---|
| CPU at most 0.6 times libtorrent's in the same round | 0.53, 0.53, 0.51 | met |
| The goal: 0.4 times | | **missed** |
| Less wall time than libtorrent | 0.50, 0.51, 0.62 times | met |
| `cold-60` below 6.5 s/GiB, the best of Dragonfly 2.1.67 (measured separately) | 5.2 | met |
| At most 1 s from the last piece to done | under 0.8 s in the table below, but for 1.5 s in one run of `site-1000` | **missed** once; see also [Large files](#large-files) |
| At most 30 MiB idle | 19 to 29 MiB with up to 200 nodes; 36 in `fleet-900`; 67 to 71 with 1,000 in a site | **missed** |
| At most 128 MiB at line rate | 32 MiB | met |
| At most 60 MiB for daemon and pull, among 1,000 | 86 to 89 MiB | **missed** |
| Control traffic under 1% | at most 0.25% | met |
| Connections flat in the size of the site | 18 to 31 sockets from 10 to 1,000 nodes, in the table below | met, except that the coordinator has one to each node |
| Hub requests follow files, not nodes | 10 lookups for 10 nodes, 18 for 60, and 24 to 41 for 1,000 | met, though 4c99ebf made 19 for 1,000 |

On an AMD machine, f8471f6 took 0.44 to 0.50 times libtorrent's CPU (batch J of the earlier runs). What remains is the work done on every byte: copies through the kernel, TLS and two hashes
([the journal](one-fast-link.md)). Idle memory grows with the site at the coordinator, which keeps a
TLS connection to every node.

Below, *tail* runs from the hub's last byte until the last pull exits, so it bounds the time from
the last piece to done. Memory is the resident size of the largest daemon, which counts the shared
pages of the binary; libtorrent's counts the files that it maps. *Sockets* is the most at a node that
did not coordinate.

<!-- table costs cold-60 fleet-900 site-1000 site-1000-faults line-rate line-rate-far-hub warm-200 -->

| Row | Program | Batches | CPU, s/GiB | Tail, s | Idle, MiB | Peak, MiB | With pull, MiB | Control | Sockets | Hub lookups |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-60` | **Kettle** 6d76ce8 | V | 5.2 | 0.05 | 22 | 25 | 40 | 0.06% | 23 | 18 |
|  | **Kettle** 0bad69e | P | 4.4 4.1 4.2 | 0.03 | 17 | 22 | 33 | 0.06% | 27 | 18 |
|  | baseline d29f215 | P | 6.0 5.8 5.7 | 0.02 | 16 | 20 | 30 | 0.09% | 19 | 14 |
|  | libtorrent | P | 12.4 10.3 10.2 | 1.71 | 27 | 788 | 798 | – | 67 | – |
|  | http | shared | 2.2 | 0.00 | – | – | 11 | – | – | 60 |
| `fleet-900` | **Kettle** 6d76ce8 | V | 12.3 | 0.10 | 36 | 36 | 53 | 0.25% | 27 | 382 |
|  | **Kettle** 0bad69e | P | 8.8 8.7 8.6 | 0.10 | 25 | 26 | 37 | 0.24% | 20 | 321 |
|  | baseline d29f215 | P | 10.2 10.0 9.8 | 0.04 | 22 | 28 | 39 | 0.24% | 16 | 231 |
| `site-1000` | **Kettle** 6d76ce8 | V | 12.9 | 0.80 | 67 | 72 | 86 | 0.20% | 20 | 24 |
|  | **Kettle** fae637f | T | 17.0 11.5 11.5 | 1.53 | 71 | 75 | 89 | 0.21% | 31 | 41 |
|  | **Kettle** 0bad69e | P | 9.7 8.2 8.2 | 0.74 | 41 | 49 | 60 | 0.19% | 20 | 19 |
|  | baseline 4c99ebf | T | 10.0 9.7 9.6 | 0.44 | 41 | 48 | 59 | 0.19% | 20 | 19 |
|  | baseline d29f215 | P | 10.2 9.8 9.4 | 0.55 | 39 | 55 | 65 | 0.20% | 19 | 15 |
| `site-1000-faults` | **Kettle** 6d76ce8 | V | 12.5 | 0.65 | 69 | 74 | 88 | 0.21% | 18 | 39 |
|  | **Kettle** 0bad69e | P | 10.7 8.6 8.2 | 0.60 | 41 | 46 | 57 | 0.18% | 547 | 35 |
|  | baseline d29f215 | P | 12.2 9.4 9.6 | 0.53 | 37 | 56 | 65 | 0.20% | 18 | 27 |
| `line-rate` | **Kettle** 0bad69e | P | 3.9 3.6 3.8 | 0.04 | 16 | 26 | 37 | 0.01% | 16 | 12 |
|  | baseline d29f215 | P | 4.3 4.1 4.2 | 0.05 | 16 | 24 | 34 | 0.01% | 16 | 12 |
|  | libtorrent | P | 8.7 7.2 7.4 | 1.52 | 27 | 4211 | 4220 | – | 15 | – |
| `line-rate-far-hub` | **Kettle** fae637f | T | 4.6 3.7 3.8 | 0.05 | 19 | 32 | 47 | 0.01% | 24 | 10 |
|  | **Kettle** 0bad69e | P | 4.4 3.9 3.6 | 0.03 | 16 | 27 | 39 | 0.01% | 17 | 12 |
|  | baseline 4c99ebf | T | 5.2 4.1 3.9 | 0.07 | 16 | 28 | 40 | 0.01% | 22 | 11 |
|  | baseline d29f215 | P | 4.6 4.1 4.2 | 0.07 | 16 | 26 | 36 | 0.01% | 16 | 12 |
| `warm-200` | **Kettle** fae637f | T | 25.6 24.3 24.4 | – | 29 | 32 | 47 | 0.23% | 25 | 2 |
|  | **Kettle** 0bad69e | P | 12.9 11.4 10.7 | – | 21 | 30 | 41 | 0.18% | 24 | 2 |
|  | baseline 4c99ebf | T | 25.0 23.1 24.0 | – | 20 | 32 | 43 | 0.19% | 24 | 2 |
|  | baseline d29f215 | P | 15.3 13.6 12.7 | – | 18 | 27 | 37 | 0.19% | 17 | 2 |
|  | libtorrent | D E | – 68.8 | – | 29 | 166 | 176 | – | 204 | – |

<!-- end -->

## One machine at full speed

A machine that asks late is limited only by itself. `kettle-lab speed` times its pull from three holders on loopback, in turn with
other ways to get as many bytes onto the same disk, and compares every copy with the original. These runs are of c9692a3, on
an otherwise idle virtual machine of 32 AMD EPYC cores that ran both ends. They are not in the data file.

| Work | Flags | Kettle, s | Fastest other way, s | Ratio (target) | Peak, MiB |
|---|---|---|---|---|---|
| 8 GiB in 16 shards, tmpfs | | 1.90 1.85 2.02 1.91 1.78 | 16 curls: 0.92 0.89 0.87 0.90 0.89 | 2.14, **missed** (2.0) | 63 |
| The same, by 4c99ebf | `--kettle OLD,NEW` | 3.58 3.50 3.30 3.57 3.52 | | 3.95 | 27 |
| One file of 8 GiB, tmpfs | `--shards 1 --against plain,mapped` | 5.33 5.05 5.08 | mapped: 3.50 3.54 3.31 | 1.45, **missed** (1.3) | 45 |
| One file of 4 GiB, ext4 | `--shards 1 --size 4GiB --against plain,direct --dir /var/tmp` | 2.21 2.33 2.21 | direct: 0.96 1.47 1.27 | 1.73, **missed** (1.3) | 44 |
| 8 GiB in 16 shards, ext4 | `--holders 1 --against plain,direct --dir /var/tmp` | 2.74 2.90 3.09 | plain: 2.20 1.91 2.00 | 1.45 | 60 |

The target of 1.1 times the disk's own time is for a release larger than memory, which was not run.
[The journal](a-late-machine-at-full-speed.md) has the profile and the designs that lost.

When the node's own link is the limit, a file is sealed 0.1 to 0.2 s after its last piece (`scenarios/slow-pair.toml` and
`slow-nodes.toml`; daemons log it as `since_last_piece`).

With `--neighbour cpu` a job keeps every core busy during the pull, and with `--neighbour disk` one writes and syncs 4 MiB at a
time. Here the release is 2 GiB from one holder, and the job's speed is given over its speed alone. Pass a setting as
`--flag=--background`. The CPU columns and the first row are from just before c9692a3.

| The puller's setting | CPU job's speed | Pull, s | Disk job's speed | Pull, s |
|---|---|---|---|---|
| none | 0.99 0.89 | 3.2 2.8 | 0.26 0.29 | 1.2 1.1 |
| `background` | 1.02 0.95 | 59.6 50.1 | 0.27 0.26 | 1.3 1.2 |
| `download-rate` of 500 MB/s | 1.00 0.95 | 4.5 4.4 | 0.69 0.79 | 4.4 4.3 |

## From 10 to 10,000 nodes

The work of `site-1000`, in sites of each size. Only the largest was run again, so the chart joins different commits and machines:
0bad69e and d29f215 up to 300 nodes, and 6d76ce8 and 4c99ebf at 1,000.

![Wait, CPU and the coordinator's CPU from 10 to 1,000 nodes](past-benchmarks/bench-sweep.svg)

<!-- table sweep sweep site-1000 -->

| Row | Program | Batches | Worst wait / floor | Origin / size | CPU, s/GiB | Coordinator CPU, s | Sockets | Verdict (target) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `site-10` | **Kettle** 0bad69e | Q | 1.001 1.002 1.001 | 1.000 1.000 1.000 | 12.4 10.4 10.6 | 0.7 0.6 0.6 | 17 | correct |
|  | baseline d29f215 | Q | 1.022 1.022 1.015 | 1.000 1.000 1.000 | 21.6 21.3 19.9 | 1.2 1.2 1.1 | 16 | correct |
|  | libtorrent | Q | 1.075 1.070 1.040 | 1.000 1.000 1.000 | 16.0 14.8 14.4 | – – – | 15 | correct |
|  | http | shared | 10.007 | 10.000 | 17.2 | – | – | correct |
| `site-30` | **Kettle** 0bad69e | Q | 1.002 1.001 1.003 | 1.000 1.000 1.000 | 11.3 9.6 9.4 | 1.1 0.9 0.8 | 25 | correct |
|  | baseline d29f215 | Q | 1.020 1.013 1.008 | 1.000 1.000 1.000 | 16.3 15.3 14.9 | 1.6 1.5 1.3 | 19 | correct |
|  | libtorrent | Q | 1.050 1.039 1.039 | 1.000 1.000 1.000 | 16.5 16.0 14.5 | – – – | 35 | correct |
|  | http | shared | 30.008 | 30.000 | 18.1 | – | – | correct |
| `site-100` | **Kettle** 0bad69e | Q | 1.005 1.010 1.012 | 1.000 1.000 1.000 | 10.9 9.4 9.0 | 2.4 2.1 1.9 | 27 | correct |
|  | baseline d29f215 | Q | 1.029 1.007 1.013 | 1.000 1.000 1.000 | 14.2 12.7 12.6 | 3.1 2.9 2.6 | 18 | correct |
|  | libtorrent | Q | 1.094 1.057 1.044 | 1.000 1.000 1.000 | 18.5 16.9 15.1 | – – – | 105 | correct |
| `site-300` | **Kettle** 0bad69e | Q | 1.017 1.011 1.012 | 1.000 1.000 1.000 | 10.8 9.1 8.9 | 4.0 3.5 3.3 | 19 | correct |
|  | baseline d29f215 | Q | 1.019 1.013 1.015 | 1.000 1.000 1.000 | 11.9 11.0 10.9 | 5.8 5.5 5.4 | 19 | correct |
| `site-1000` | **Kettle** 6d76ce8 | V | 1.071 | 1.000 | 12.9 | 5.7 | 20 | met (1.10, 1.02) |
|  | **Kettle** fae637f | T | 1.322 1.132 1.050 | 1.000 1.000 1.000 | 17.0 11.5 11.5 | 8.3 3.9 5.4 | 31 | **missed** 2 of 3 (1.10, 1.02) |
|  | **Kettle** 0bad69e | P | 1.028 1.023 1.021 | 1.000 1.000 1.000 | 9.7 8.2 8.2 | 3.6 2.7 3.0 | 20 | met (1.10, 1.02) |
|  | baseline 4c99ebf | T | 1.015 1.017 1.025 | 1.000 1.000 1.000 | 10.0 9.7 9.6 | 4.3 4.5 4.2 | 20 | met (1.10, 1.02) |
|  | baseline d29f215 | P | 1.020 1.017 1.013 | 1.000 1.000 1.000 | 10.2 9.8 9.4 | 5.7 5.3 4.9 | 19 | met (1.10, 1.02) |

<!-- end -->

CPU per GiB is higher here than in `cold-60`, since a node's fixed costs are spread over only
48 MiB. In sites above 256 nodes the lab gives each node one thread. Plain HTTP waits as many floors as
there are nodes, and is left off the chart.

Beyond 1,000 nodes there is only [simulation](../docs/design/simulation.md), which runs the real decisions and has
no processors to run short of. This is `kettle-lab sim scale` at commit 0bad69e, which takes about eight
minutes and needs some 35 GB; its output is in [benchmarks/simulated.txt](past-benchmarks/simulated.txt).

![Simulated wait and coordinator messages from 10 to 10,000 nodes](past-benchmarks/bench-simulated.svg)

## Large files

These show correctness and memory. Each ran once on 0bad69e, without a baseline, and was not run again. In the `shared` runs the machine decided the speed. All but `huge-file` are on
[deduplicating storage](../docs/reference/lab.md#scenario-files).

<!-- table large large -->

| Row | Program | Batches | Worst wait, s | Origin / size | Tail, s | Peak, MiB | With pull, MiB | Verdict (target) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `huge-file` | **Kettle** 0bad69e | P | 120.5 | 1.000 | 0.31 | 40 | 51 | correct |
|  | **Kettle** 96fd828 | N | 120.6 | 1.000 | 0.41 | 40 | 52 | correct |
|  | **Kettle** 3145673 | shared | 129.8 | 1.000 | 0.32 | 41 | 53 | correct |
| `huge-file-140gb` | **Kettle** 0bad69e | R | 562.5 | 1.000 | 1.23 | 33 | 49 | correct |
|  | **Kettle** 223bb3c | M | 565.1 | 1.000 | 1.54 | 35 | 50 | correct |
|  | **Kettle** d31b9b4 | shared | 562.1 | 1.000 | 1.27 | 32 | 47 | correct |
|  | **Kettle** 112f3f4 | shared | 619.1 | 1.000 | 58.92 | 42 | 58 | correct |
|  | **Kettle** b845f7f | shared | 812.8 | 1.001 | 211.97 | 65 | 78 | correct |
| `site-1000-2gb` | **Kettle** 0bad69e | P | 1915.3 | 1.002 | 3.76 | 55 | 69 | correct |
|  | **Kettle** cea3b8b | shared | 2167.6 | 1.053 | 14.48 | 65 | 80 | correct |
|  | **Kettle** b845f7f | shared | – | 0.049 | – | 51 | 61 | **failed** 1 of 1 |
| `site-1000-500mb` | **Kettle** 0bad69e | P | 1222.7 | 1.000 | 1.82 | 47 | 62 | correct |
|  | **Kettle** 0dadd88 | shared | 1232.1 | 1.000 | 10.82 | 51 | 66 | correct |
|  | **Kettle** 6a5de8f | shared | – | 0.516 | – | 68 | 79 | **failed** 1 of 1 |

<!-- end -->

- **30 GB**, two nodes, the second 60 s late. The daemons peaked at 40 MiB, against 26 for 4 GiB, and
  both pulls ended within 0.31 s of the hub's last byte.
- **140 GB**, of content that repeats every 1,028 MiB. In the latest run both pulls ended within 1.2 s of the hub's last byte, at 1.004 times
  the floor, and the daemons peaked at 33 MiB. The first two runs had long tails. In the first the swarm fell behind the hub and
  [filled the file at random](filling-in-order.md), which is fixed. The second shared its machine with 1,000 daemons, and what it lost was not traced.
- **The same with node links of 200 MB/s**, below the origin's, still has a tail. The hash then has to read pieces back at several
  times the link's rate. With 30 GB the two nodes ended 3.6 and 2.7 s after their last pieces. With 140 GB it was 9.5 and 6.9 s,
  and 1.057 times the floor (434b4a0). On the overloaded machine (112f3f4) it had been 310 and 72 s. These runs are not in the data file, and came before
  [the change that shortens this tail](filling-in-order.md#roaming-has-to-stop-2027-01-05).
- **1,000 nodes and 500 MB**, at 400 KiB/s: all 1,000 copies, 466 GiB, were right, for one origin copy
  and 1.002 times the floor. The last pull ended 1.8 s after the hub's last byte, and a daemon and its pull took up to 62 MiB. The failed run was at 1 MiB/s.
- **1,000 nodes and 2 GB**, at 1 MiB/s: all 1,000 copies, 1.8 TiB, were read back and were right, for 1.002 origin copies and 1.004 times the floor.
  The last pull ended 3.8 s after the hub's last byte, and the largest daemon and its pull took 69 MiB.
- **The same on cea3b8b** took 1.053 origin copies and 1.137 times the floor. The machine was shared, and each round of pieces swamped it, even with
  the run's scheduling weight raised. Members lost their coordinator for a moment some 30 times each, and it
  was replaced several times; that is the likely cost in both numbers. The last pull ended 14 s after the hub's last byte.
  - The median daemon and its pull took 38 MiB. Seven nodes passed the target of 60. The worst two, at 80 and 77,
    were the longest coordinators, and four of the other five stood in as one.
  - A coordinator at 60 MiB had about 12 of program, 11 of goroutine stacks, 19 of heap, 14 of heap that was free and not
    yet returned, and 4 for the collector. What it has beyond any other node goes with its thousand TLS sessions. A
    pull adds 15, of which 9 is the same program counted again. Profiling was on, and two daemons were asked for a profile.
  - Seven attempts before that failed or were stopped, and only the first left a line of data. Four were on the lab's first volume,
    on XFS, which the first 140 GB run and the first two 500 MB runs also used. [The journal](more-copies-than-room.md) has them all.

## The main rows at 412ce2d and 7bc26a8

The lab then started its clock as soon as a site had formed, which could add 0.6 s to a small one. The columns are those of `benchmarks/runs.csv`.

```csv
batch,row,subject,commit,seed,ok,nodes,unfinished,wait_s,over_floor,over_pooled_floor,tail_s,origin_over_size,worst_file_over_size,hub_lookups,cpu_s_per_gib,coordinator_cpu_s,median_cpu_s,idle_mib,peak_mib,with_pull_mib,control_percent,sockets
A,cold-60,baseline,1e4ae05,176908034,1,60,0,22.85,1.116,0,2.208,1,1,26,7.415,4.307,2.838,27,38,57,0.058,21
A,line-rate,baseline,1e4ae05,92283335,1,10,0,23.512,1.369,0,6.065,1,1,13,5.652,15.068,17.672,24,55,77,0.007,20
A,cold-60-freeze-fetchers,baseline,1e4ae05,811055782,1,60,0,23.252,1.135,0,2.177,1.003,1.003,26,7.129,4.073,2.566,26,36,57,0.058,20
A,one-to-one,baseline,1e4ae05,399007718,1,2,0,7.491,4.207,0,0,0,0,2,5.677,14.206,3.717,34,66,89,0.007,20
A,cold-60,kettle,412ce2d,861893765,1,60,0,21.074,1.029,0,0.46,1,1,26,6.007,4.342,2.885,30,38,60,0.103,24
A,line-rate,kettle,412ce2d,939632643,1,10,0,17.888,1.041,0,0.539,1,1,12,4.6,16.372,18.718,28,81,103,0.015,19
A,cold-60-freeze-fetchers,kettle,412ce2d,837352384,1,60,0,21.665,1.058,0,0.474,1.003,1.003,26,6.278,4.51,2.808,30,39,61,0.102,20
A,one-to-one,kettle,412ce2d,329484095,1,2,0,2.313,1.44,0,0,0,0,2,3.211,3.665,3.665,44,85,106,0.059,28
A,cold-60,baseline,1e4ae05,823053494,1,60,0,22.736,1.11,0,2.175,1,1,26,6.972,4.348,2.642,26,36,57,0.058,25
A,line-rate,baseline,1e4ae05,141637156,1,10,0,23.323,1.358,0,6.096,1,1,11,5.721,15.231,18.18,24,50,73,0.007,25
A,cold-60-freeze-fetchers,baseline,1e4ae05,941179547,1,60,0,23.253,1.135,0,2.126,1.003,1.003,27,7.028,4.299,2.572,26,36,56,0.058,25
A,one-to-one,baseline,1e4ae05,833311796,1,2,0,7.321,3.391,0,0,0,0,2,5.245,3.672,3.672,35,61,83,0.007,22
A,cold-60,kettle,412ce2d,615914396,1,60,0,21.024,1.027,0,0.446,1,1,27,5.843,4.505,2.738,31,40,62,0.105,23
A,line-rate,kettle,412ce2d,86800821,1,10,0,18.081,1.052,0,0.599,1,1,11,4.505,15.638,17.637,28,96,119,0.014,23
A,cold-60-freeze-fetchers,kettle,412ce2d,178024360,1,60,0,21.76,1.062,0,0.51,1.003,1.003,27,6.866,5.641,3.015,30,40,61,0.101,22
A,one-to-one,kettle,412ce2d,892517101,1,2,0,2.422,1.391,0,0,0,0,2,3.524,9.987,4.063,49,81,104,0.059,23
A,cold-60,baseline,1e4ae05,904991422,1,60,0,25.135,1.227,0,4.306,1,1,26,9.416,5.632,3.894,26,37,58,0.06,34
A,line-rate,baseline,1e4ae05,996951974,1,10,0,24.618,1.433,0,7.287,1,1,12,7.386,23.289,23.937,24,85,107,0.008,24
A,cold-60-freeze-fetchers,baseline,1e4ae05,736420856,1,60,0,23.926,1.168,0,2.345,1.003,1.003,26,10.679,6.073,4.218,26,37,56,0.06,23
A,one-to-one,baseline,1e4ae05,485155053,1,2,0,8.074,4.75,0,0,0,0,2,6.305,15.864,4.299,34,64,87,0.007,19
A,cold-60,kettle,412ce2d,883511607,1,60,0,21.082,1.029,0,0.506,1,1,26,6.341,5.353,3.014,31,40,61,0.105,19
A,line-rate,kettle,412ce2d,469196434,1,10,0,18.144,1.056,0,0.559,1,1,11,4.662,16.217,18.008,28,90,112,0.014,23
A,cold-60-freeze-fetchers,kettle,412ce2d,913806,1,60,0,21.716,1.06,0,0.483,1.003,1.003,26,6.325,4.735,2.847,31,39,61,0.1,23
A,one-to-one,kettle,412ce2d,627446757,1,2,0,2.315,1.356,0,0,0,0,2,3.219,3.693,3.693,53,84,107,0.059,28
B,site-1000,baseline,1e4ae05,39453863,1,1000,0,38.278,1.196,0,4.937,1,1,34,14.071,6.284,0.503,62,84,102,0.267,20
B,site-1000,kettle,7bc26a8,752231743,1,1000,0,34.664,1.083,0,2.204,1,1,35,12.625,6.056,0.499,61,63,84,0.449,19
B,site-1000,baseline,1e4ae05,89996185,1,1000,0,37.675,1.177,0,5.302,1,1,33,14.206,6.013,0.505,99,103,121,0.223,19
B,site-1000,kettle,7bc26a8,148228202,1,1000,0,35.266,1.102,0,1.957,1,1,35,12.127,5.769,0.48,50,66,87,0.422,21
B,site-1000,baseline,1e4ae05,796441564,1,1000,0,38.082,1.19,0,5.142,1,1,33,13.672,6.129,0.481,62,104,122,0.243,19
B,site-1000,kettle,7bc26a8,69659223,1,1000,0,34.61,1.082,0,2.053,1,1,32,12.096,5.182,0.479,55,76,98,0.449,20
```

## The main rows at 9958717

Only part of the machine's memory was touched before these, so [they probably had fewer huge pages](the-last-second.md#what-was-tried) than later batches.

```csv
batch,row,subject,commit,seed,ok,nodes,unfinished,wait_s,over_floor,over_pooled_floor,tail_s,origin_over_size,worst_file_over_size,hub_lookups,cpu_s_per_gib,coordinator_cpu_s,median_cpu_s,idle_mib,peak_mib,with_pull_mib,control_percent,sockets
B,fleet-900,baseline,1e4ae05,132418335,1,900,0,34.897,1.091,0,2.375,1,1,407,15.141,6.714,0.59,39,48,62,0.261,24
B,fleet-900,kettle,7bc26a8,485561524,1,900,0,33.006,1.031,0,0.731,1,1,399,13.144,6.127,0.566,41,43,66,0.535,46
B,fleet-900,baseline,1e4ae05,56737532,1,900,0,34.685,1.084,0,2.423,1,1,407,14.408,6.541,0.565,38,49,69,0.263,19
B,fleet-900,kettle,7bc26a8,284921945,1,900,0,33.072,1.033,0,0.538,1,1,398,12.672,5.834,0.544,39,45,67,0.529,20
B,fleet-900,baseline,1e4ae05,660021292,1,900,0,34.648,1.083,0,1.95,1,1,421,14.35,6.434,0.564,38,46,66,0.263,20
B,fleet-900,kettle,7bc26a8,602691803,1,900,0,33.117,1.035,0,0.651,1,1,396,12.839,5.947,0.553,43,45,68,0.525,20
C,cold-60,baseline,1e4ae05,315573553,1,60,0,22.971,1.122,0,2.427,1,1,26,7.663,4.391,2.918,26,38,58,0.058,23
C,line-rate,baseline,1e4ae05,11488759,1,10,0,23.946,1.394,0,6.733,1,1,11,6.282,17.652,19.772,24,48,70,0.007,23
C,one-to-one,baseline,1e4ae05,204580747,1,2,0,7.452,4.293,0,0,0,0,2,5.569,3.654,3.654,35,60,82,0.007,21
C,cold-60-freeze-fetchers,baseline,1e4ae05,952596380,1,60,0,23.47,1.146,0,2.319,1.003,1.003,26,7.926,5.122,2.891,26,36,56,0.059,24
C,site-1000,baseline,1e4ae05,588772856,1,1000,0,42.271,1.321,0,6.372,1,1,33,17.605,7.869,0.642,61,101,118,0.213,22
C,cold-60,kettle,9958717,177001517,1,60,0,21.094,1.03,0,0.554,1,1,26,6.427,5.463,3.059,31,45,68,0.104,21
C,line-rate,kettle,9958717,928949493,1,10,0,17.876,1.041,0,0.655,1,1,11,5.349,18.83,21.18,29,95,118,0.014,19
C,one-to-one,kettle,9958717,924541579,1,2,0,1.211,0.708,0,0,0,0,2,3.505,4.45,4.45,51,153,177,0.06,43
C,cold-60-freeze-fetchers,kettle,9958717,655771031,1,60,0,21.179,1.034,0,0.547,1.003,1.003,26,6.876,5.224,3.026,31,57,80,0.103,21
C,site-1000,kettle,9958717,675668298,1,1000,0,38.055,1.189,0,2.999,1,1,46,14.328,6.796,0.568,57,63,85,0.443,39
C,cold-60,baseline,1e4ae05,683418862,1,60,0,22.959,1.121,0,2.414,1,1,26,7.774,5.177,3.051,26,36,56,0.058,20
C,line-rate,baseline,1e4ae05,718504461,1,10,0,23.737,1.382,0,6.522,1,1,12,6.238,17.731,20.147,24,55,78,0.007,20
C,one-to-one,baseline,1e4ae05,455230827,1,2,0,7.931,3.974,0,0,0,0,2,5.769,4.224,4.224,35,65,87,0.007,20
C,cold-60-freeze-fetchers,baseline,1e4ae05,576395943,1,60,0,23.476,1.146,0,2.311,1.003,1.003,26,7.951,6.485,2.844,27,38,59,0.059,23
C,site-1000,baseline,1e4ae05,604094667,1,1000,0,41.782,1.306,0,6.332,1,1,33,17.01,6.852,0.621,66,73,90,0.24,20
C,cold-60,kettle,9958717,485641185,1,60,0,21.108,1.031,0,0.569,1,1,26,6.494,5.707,3.048,31,46,69,0.107,25
C,line-rate,kettle,9958717,166862856,1,10,0,17.897,1.042,0,0.68,1,1,11,5.203,17.744,20.899,30,100,123,0.014,23
C,one-to-one,kettle,9958717,348485535,1,2,0,1.224,0.715,0,0,0,0,2,3.724,10.191,4.672,51,150,173,0.06,43
C,cold-60-freeze-fetchers,kettle,9958717,793395053,1,60,0,21.142,1.032,0,0.543,1.003,1.003,27,6.179,4.825,2.795,31,45,68,0.104,21
C,site-1000,kettle,9958717,540664524,1,1000,0,35.964,1.124,0,1.825,1,1,35,14.552,6.299,0.572,53,58,81,0.486,50
C,cold-60,baseline,1e4ae05,640722326,1,60,0,22.791,1.113,0,2.261,1,1,26,7.041,4.518,2.618,26,37,57,0.059,19
C,line-rate,baseline,1e4ae05,252259207,1,10,0,23.691,1.379,0,6.482,1,1,12,5.8,16.965,17.812,24,52,75,0.007,21
C,one-to-one,baseline,1e4ae05,695637044,1,2,0,7.306,4.176,0,0,0,0,2,5.215,12.592,3.483,34,61,84,0.007,21
C,cold-60-freeze-fetchers,baseline,1e4ae05,853711377,1,60,0,23.404,1.143,0,2.332,1.003,1.003,26,8.089,4.519,2.909,26,36,56,0.059,24
C,site-1000,baseline,1e4ae05,115547885,1,1000,0,39.323,1.229,0,6.624,1,1,35,16.77,7.089,0.613,63,64,81,0.21,23
C,cold-60,kettle,9958717,203400014,1,60,0,21.072,1.029,0,0.513,1,1,26,6.219,4.833,2.976,31,51,74,0.106,21
C,line-rate,kettle,9958717,72196613,1,10,0,17.86,1.04,0,0.648,1,1,11,4.816,14.914,20.11,29,96,120,0.014,23
C,one-to-one,kettle,9958717,364576742,1,2,0,1.205,0.625,0,0,0,0,2,3.542,4.499,4.499,50,141,165,0.06,42
C,cold-60-freeze-fetchers,kettle,9958717,472986096,1,60,0,21.132,1.032,0,0.523,1.003,1.003,26,6.403,4.673,2.864,31,50,73,0.102,22
C,site-1000,kettle,9958717,422654769,1,1000,0,35.853,1.12,0,1.707,1,1,35,13.932,6.733,0.545,50,59,81,0.45,49
```

## Ten thousand daemons at 9995cc8

Here 10,019 daemons ran on up to 32 virtual machines of 8 cores, which also carried the network's tunnels. The release is 8 MiB at 256 KiB/s, so the floor is 32 s and the target 36.6.
Each figure is one run of 9995cc8 or a build close to it, and took 1.000 copies unless it says otherwise. [The journal](names-inside-sessions.md) has them all.

| Work | Plain | With a namespace and a standing order |
|---|---|---|
| All start cold, and form one site | 11 s | 12 s |
| 7,500 join 2,500 that are pulling: one site; worst wait | 15 s; 32.7 s | 13 s; 32.9 s |
| A release to all: median; worst | 33.0 s; **38.2 s** | 32.6 s; **38.4 s** |
| Its coordinator | 0.33 cores, 130 MiB | 0.40 cores, 176 MiB |
| The coordinator falls silent, and the origin link idles | 2.8 s | 3.3 s |
| 3,008 ask for 2 TB in 200 shards: the first byte; the coordinator | 0.5 s; 0.22 cores, 55 MiB | |
| A publish of 1 MB: its exit; on every machine | | 0.9 s; 5.8 s |
| Four fifths are killed and replaced: worst wait | | **52 s**, 1.22 copies |
| Three fifths fall silent and are replaced | **59 s**, 1.13 copies; **69 s** if they hang first | |

The latest machines in the release were on hosts that had lost a third or more of their processor time to others.
