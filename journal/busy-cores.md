# The governor on busy cores

8 January 2027

## The problem

The daemon [takes cores by its use of them](few-cores.md). Where other work fills the machine, as on most that hold models, its one thread gets a third of a core, looks
idle, and is never given more. [Dragonfly was faster there](a-fast-link-again.md#dragonfly).

## The options

All are in 4eea4a93. Each figure is one run on an otherwise idle machine of 32 Zen 3 cores, on tmpfs.

- *Busy*: a late machine pulls 1 GiB in eight shards. Both ends share eight cores with 16 spinning processes.
- *1,000 daemons*: `site-1000` with 24 MiB. The lab gives so many nodes one core each, which leaves the governor nothing to do, so these had `GOMAXPROCS=4`.
- *2 Gbit/s*: `line-rate` with 1 GiB.

| | Busy, s | 1,000 daemons: CPU s/GiB; wait over floor | 2 Gbit/s: CPU s/GiB |
|---|---|---|---|
| As it was | 2.86 | 12.9; 1.085 | 4.33 |
| No governor | 1.40 | 15.1; 1.113 | 4.67 |
| More cores when goroutines are queued at three glances in a row | 1.19 | 17.0; 1.099 | 4.13 |
| **A thread's wait for a core counts as use** | 1.20 | 13.0; 1.091, in a later batch | 4.44 |

Only the last has both the speed and the saving. The queue needs nothing from the kernel, but the loop looks at it just when messages have come, so it probably sees one too often.
The wait is in each thread's `schedstat`. Reading those takes system calls, so a daemon that gets under 0.15 of a core does not look. On a machine that is more than six times overbooked, only the older rule for long queues helps.

The first row's busy run was also the first on its machine, which may overstate the gain. The same work on a shared Zen 5, with a changing load of 100 to 180:

| | Seconds |
|---|---|
| As it was | 1.51, 1.57, 1.63, 1.86 |
| No governor | 1.59, 1.33, 1.65, 1.76 |
| All cores unless idle, as with `--background` | 1.24, 0.85, 0.87, 1.15 |
| The queue | 1.15, 1.20, 1.20, 1.28 |
| The wait | 1.14, 1.58, 1.37, 1.36 |

The second and third should be alike, so their distance is the noise.

## What it costs

A slow link on a very busy machine now gets cores too. Three sites of eight nodes, one for each build, shared eight busy cores, at 32 MiB/s with `GOMAXPROCS=8`:

| Two runs each | Wait over floor | CPU s/GiB |
|---|---|---|
| As it was | 1.15, 1.30 | 7.4, 6.0 |
| The wait | 1.08, 1.22 | 8.1, 6.6 |
| The wait, but only while work is queued (c8068b66) | 1.07, 1.18 | 8.1, 6.8 |

A tenth more CPU buys a shorter wait there. The stricter rule saved none of it, and was removed.

## Dragonfly again

In turn on those eight cores of the shared Zen 5, with 16 spinning processes, 1 GiB took 8ed483a1 0.98, 0.95, 0.91 and 1.03 s. Dragonfly took 1.26, 1.87, 1.73 and 1.86, for the same CPU.
