# On separate machines

The [lab](../docs/reference/lab.md) runs on one kernel. It cannot cut a machine's power or step one node's clock.
These runs do that on virtual machines.

They were made before the swarm's present flow control. Its speed on such machines is in [the journal](no-bbr-inside-a-site.md).
[The journal](first-independent-checks.md#on-separate-machines) names their commits, and the bugs that they found.

## What is measured

- A **wait** runs from just before a machine's first `kettle pull` to its first exit 0, by that
  machine's monotonic clock. Time spent without power counts.
- The **floor** is the release's size over the cap that the hub puts on the site.
- **Origin** is the hub's count for a site, over the size. **Worst file** is the highest such ratio
  of any shard, which promise 3 holds to 1.3.
- Every delivered file is hashed by another program and compared with the hub's SHA-256.

Daemons ran with their default settings. The hub added 20 ms to each response.

## Every promise, under load

Someone who had written none of the code ran every workload, and every run is counted here. **No promise was broken.**
[`tests/machines`](../tests/machines) has the workloads, the faults and the judge.

There were twenty virtual machines of one core and 4 GiB, in sites of 9, 6 and 5 that were 40 to 120 ms apart, and one more for
the hub. Each site's origin was capped at 30 MB/s, and had the others as `--remote`. Except in `sources`, `full` and `full-shard`, releases of 1,200, 600 and 300 MB,
a bare URL and eight releases of 0.8 to 40 MB came within 70 s. Some machines asked late, and some for one shard, by `--include` or through the
endpoint. A request that failed or lost power was made again. The releases overlap, so no wait here is measured against a floor.

Each machine recorded every request, event and exit code, and its own SHA-256 of each file: as it appeared, at exit, after each
power cut, and at the end. To test the judge, 17 errors were planted in a copy of each record, and it caught them all.

| Run | Faults | Origin, worst site | Files over 1.3 |
|---|---|---|---|
| `power` | Cuts of coordinators, of whole sites, of all three, and in recovery | 1.031 | 4 of 168 |
| `splits` | Each site divided four times, twice one way only and once for 68 s | 1.011 | 4 of 168 |
| `restarts` | Two rolling restarts with a `--join` node cut off; then every store's `format` file damaged | 1.004 | 0 of 162 |
| `choke`, twice | Each coordinator's link capped at 1 or 4 Mbit/s for 70 s | 1.003 | 0 of 316 |
| `disks`, twice | A `--join` machine replaced; 4 disks wiped, 6 restored from old copies, 6 filled, 2 slowed; 20 clock steps of up to ten years | 1.141 | 5 of 320 |
| `storm` | Pooled, at 10 MB/s: a power cut, pause, kill, stop or partition every few seconds | 0.434 | 0 of 152 |
| `no-hub` | One site lost the hub for 85 s, and its coordinator. The others lost 1% and 5% of their packets, and one got a flipped bit | 1.063 | 1 of 111 |
| `sources` | Four power cuts while the only holder was frozen; a prefetch through more; then no hub at all | 1.143 | 0 of 20 |
| `full`, twice | The only holder's disk filled in mid-pull | 1.012 | 0 of 30 |
| `full-shard`, twice | The same, in a pull of one shard | 1.020 | 0 of 6 |

| Promise | What the record shows |
|---|---|
| Identical files | All 16,287 hashes were right, over 1,331 requests, and so were 395 ranges. The flipped bit reached seven machines in two sites, and none delivered it. |
| One identifier | Each file and release had one on all machines, which `kettle hash` also gave. |
| The origin bound | Of 1,453 files, counted by site, all but the 14 below cost at most 1.29 times. |
| A crash loses nothing | There were 114 power cuts, counted by machine, and 113 lost a file written without `fsync`. By the counts of the pulls and daemons, nothing reported as `held` was received again, but for the flipped piece, and every announced file was still there. |
| No partial file | None was seen, with the paths read every 50 ms. With no source, all 20 pulls gave exit 5 and a reason. The only other failures of a pull were 155 of exit 6, on full disks. |
| A minority leaves the origin alone | In the splits that lost packets both ways, none began a download later than 5 s after the cut. |
| Prefetch | After its exit 0 the hub died and all 20 lost power. They then pulled the release without receiving a byte. |
| Nothing unasked is fetched | The hub sent no file that nobody had asked for. |

Fourteen files cost between 1.4 and 2.0 times their size. In each case no live node had a good copy of the piece, so
[promise 3](../docs/reference/promises.md#3-origin-bytes-stay-within-13-times-each-file) does not apply. Five were on a disk
that was wiped or restored, four arrived a second before their whole site lost power, four had their only holder cut off
for longer than `--dead-after`, and one had a flipped bit.

## Power loss, partitions and clocks

There were ten virtual machines of 2 cores (AMD EPYC) and 8 GiB in one site, data on ext4, and
an eleventh for the hub. Links and disks carried at least 269 MB/s. The origin was capped at 50 MB/s, and the
release was 1 GB in four shards and a `config.json`, so the floor is 20.0 s.

| Fault | Worst wait | Over floor | Origin | Worst file |
|---|---|---|---|---|
| None, then all lose power within a second of exit 0 | 20.2 s | 1.01 | 1.000 | 1.000 |
| All lose power at 4 s, at 13 s, and again in recovery | 24.6 s | 1.23 | 1.085 | 1.112 |
| Fetchers, seeds and coordinators lose power in turn | 21.7 s | 1.09 | 1.017 | 1.022 |
| All lose power with 90 to 96% held; clocks 20 years apart | 22.7 s | 1.14 | 1.023 | 1.093 |
| The coordinator and the other two `--join` nodes cut off from 6 s to 18 s | 21.8 s | 1.09 | 1.012 | 1.048 |
| The same, losing only what those three send | 21.8 s | 1.09 | 1.009 | 1.036 |
| The same, losing only what is sent to them | 21.8 s | 1.09 | 1.012 | 1.027 |
| Clocks step by hours, days and ten years, in mid-pull | 20.1 s | 1.01 | 1.000 | 1.000 |

A power loss kills the processes without closing their connections, and drops the writes that were
not synced. After each one the destination was hashed before anything ran, and then the daemon and
the pull were started again. There were 67 such cuts, counted by machine, and each
destroyed a test file that had been written without `fsync`. No node fetched again what it had reported as held, no
partial file appeared, and every file that had been delivered was intact.

These cuts tear no 4 KiB block, and any `fsync` on ext4 also saves earlier creates and renames. So
they could miss a forgotten sync of a folder. The filesystem fake in `internal/storage/vfs` covers that.

## Five sites

These were virtual machines of one core and 4 GiB, in five sites with a measured round trip of 79 to 82 ms
between them, and one more in each site for its hub. With all sending at once, the slowest of 50
received 76 MB/s within its site and 92 MB/s from another, and the slowest of 100 received 62 MB/s
(the median 160). Disks wrote at least 300 MB/s. The origin was capped at 30 MB/s a site, except when
pooling. Every node had the other sites as `--remote`, and all asked within 0.3 s. Releases had four
shards.

| Nodes | Release | Run | p50 | Worst wait | Over floor | Origin, worst site | Worst file |
|---|---|---|---|---|---|---|---|
| 50 | 2 GB | Healthy | 66.8 s | 67.2 s | 1.01 | 1.000 | 1.000 |
| 100 | 2 GB | Healthy | 66.8 s | 67.0 s | 1.00 | 1.000 | 1.000 |
| 50 | 2 GB | Faults | 67.1 s | 76.5 s | 1.15 | 1.003 | 1.010 |
| 100 | 2 GB | Faults | 67.4 s | 75.3 s | 1.13 | 1.006 | 1.025 |
| 50 | 1 GB | One origin link dies at 10 s | 33.5 s | 34.2 s | 1.02 | 1.000 | 1.000 |
| 50 | 1 GB | Pooled | 34.6 s | 34.9 s | 0.21 | 0.206 | 0.225 |

Every file was right, with one identifier in each run. In the healthy run of 100, no piece crossed
between sites. The median daemon used 5.6 s of CPU for each GiB and peaked at 19 MiB; the worst used
7.9 s and 25 MiB. Control traffic was 0.05% of the data, and a site made at most 55 lookups at the hub.

**Faults.** Each site got a different one. The victims were back after 10 s, and their waits count.

| Fault | Sites of 10: victims | Worst wait | Sites of 20: victims | Worst wait |
|---|---|---|---|---|
| Coordinator and successor killed at 50% | 2 | 66.9 s | 2 | 66.8 s |
| Fetchers killed at 50% | 5 | 66.9 s | 12 | 67.1 s |
| Coordinator and `--join` nodes lose power at 50% | 4 | 67.1 s | 4 | 67.5 s |
| Coordinator and some fetchers frozen at 50% | 5 | **76.5 s** | 6 | 68.7 s |
| Fetchers frozen at 96% | 5 | 74.9 s; others 67.9 s | 9 | 75.3 s; others 68.7 s |

The bad result is the 76.5 s. Exactly half of that site froze, the coordinator among them. To the
other half that looks like a split, and a tie goes to the coordinator's side, so they kept off the
origin for the whole 10 s and said so. That is the price of the origin bound. In the last row the
worst waits are the victims' own, who were frozen until 74 s. No restarted node fetched held bytes again.

**A dead origin link.** One site's packets to and from its hub vanished for good. It took the other
70.7% of the release from other sites, and finished 0.6 s after them. They took nothing from each other.

**Pooled.** With origin links of 6 MB/s and `--wan-rate 12MB`, a site alone needs 166.7 s, which is
the floor in the table. The pooled floor is 33.3 s, and the worst wait was 1.05 times that.

## What these runs do not show

- The largest has 100 nodes. Larger sites have run only as processes on one machine.
- Each was made once, unless it says otherwise. Speeds of virtual machines vary between runs, and their processors by up to a
  factor of two.
- The network is made of tunnels that use the machines' own cores. It has packets of up to 60,000
  bytes, and loss was added only in `no-hub` and `choke`. Only `--wan-rate` limited the links between sites.
- The origin was capped well below what the machines can carry, so these runs show coordination and
  not top speed.

## Repeating it

[`tests/machines`](../tests/machines) has the first check. The rest is done by hand.
Build with `CGO_ENABLED=0 go build -o bin/ ./cmd/...`, and copy `bin/` and the output of
`kettle keygen` to every machine. Measure the links first, with all machines sending at once, and
cap the origin well below the slowest. Give each site a hub; equal `--seed`s serve equal content.

```sh
kettle-lab hub --site oslo=10.1.0.1:8080 --admin 10.1.0.1:8000 \
    --repo acme/model=1GB --shards 4 --rate 50MB --latency 20ms --seed 1
```

On every other machine, with its own address for `--listen`:

```sh
kettle serve --data /data/kettle --site oslo --listen 10.1.0.5:7400 --key-file fleet.key \
    --join 10.1.0.2:7400,10.1.0.3:7400,10.1.0.4:7400 --hub http://10.1.0.1:8080 &
kettle status --data /data/kettle --json | jq .members     # until all are there
time kettle pull --data /data/kettle acme/model --to /data/out --json > pull.json
sha256sum /data/out/*
```

Then `curl 10.1.0.1:8000/files` gives the right hashes, and `/counters` the origin bytes of each
file. For several sites, add `--remote lima=10.2.0.2:7400,10.2.0.3:7400` for each, and `--wan-rate`
to pool them. `tc qdisc add dev eth0 root netem delay 40ms` on each site's gateway gives 80 ms.

`kettle status --json` shows each node's role: a fetcher has `leases` above 0, and the coordinator has
`coordinator` equal to `listen`. Use `kill -KILL`, `kill -STOP`, `date -s`, a firewall rule, or the
hypervisor's reset. For power loss, keep `pull.json` on another machine, and compare the last `held`
before the cut with the last `received` after it. Start each run with empty folders and a new hub.
