# A round of speed, measured

Trees, drafts, quick deltas, packs and a new data path were each timed by themselves, often on busy cores. This entry times them together: 91b2c5fc beside 408d52db (0.3.0).
Small files, one large file and a warm broadcast gained. Unequal demand, `publish` and a pull of a successor lost. Most targets are missed.

## Method

One virtual machine of 32 AMD EPYC cores and 128 GiB, with Linux 6.18, ran nothing else. All data was on tmpfs. The builds alternated, 0.3.0 first, three times, with no warm-up.
Each run did all rows in the order below, on fresh bytes, and every delivered file was checked. No row failed, and no run is left out.
The host had other tenants: the cores waited for it 41, 6 and 5 s in all during the runs of 0.3.0, and 3, 3 and 33 s during those of 91b2c5fc. A run took 134 to 152 s.

The lab and the scenarios of 91b2c5fc drove both builds. `K` is the build's binary.

```sh
CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/kettle ./cmd/kettle-lab
kettle-lab run scenarios/racks-holder.toml --kettle $K &   # these two ran at the same time, to save time
kettle-lab run scenarios/unequal-demand.toml --kettle $K; wait
kettle-lab run scenarios/cold-60.toml --kettle $K
speed="kettle-lab speed --size 4GiB --repeats 1 --holders 1 --warm --kettle $K"
$speed --work late,step,publish,add,hub,run
$speed --work late --shards 1
$speed --work late --size 240000KiB --shards 30000 --against cp
```

The training step ran before those, from a script that is not part of the project. Three daemons run on loopback: a trainer, a second keeper, and a follower with `--spot`.
The checkpoint is 3 GiB of BF16 in 16 shards, and each step flips the last bit of 2% of its elements. The clock runs from the start of `kettle publish` until the follower's `kettle watch` prints the step.
Before each step, the script touches free memory and times one `cp` for each shard, all at once. The first publish has no base and is not counted. The follower's SHA-256 is compared after every step.

## A training step

| Build | Run | Three steps, s | `publish` exits, s | Copies, s | Median step over median copy |
|---|---|---|---|---|---|
| 0.3.0 | 1 | 2.14 2.17 2.07 | 1.41 1.45 1.37 | 0.20 0.18 0.17 | 12.13 |
| | 2 | 2.18 2.14 1.95 | 1.40 1.40 1.32 | 0.17 0.18 0.18 | 11.97 |
| | 3 | 2.20 2.10 2.01 | 1.43 1.37 1.34 | 0.19 0.19 0.17 | 11.28 |
| 91b2c5fc | 1 | 1.75 1.61 1.46 | 1.69 1.53 1.41 | 0.17 0.17 0.17 | 9.41 |
| | 2 | 1.95 1.94 1.93 | 1.88 1.87 1.87 | 0.17 0.16 0.16 | 11.81 |
| | 3 | 2.01 1.89 1.85 | 1.94 1.83 1.78 | 0.17 0.17 0.17 | 11.00 |

The median step is 9 to 25% shorter, but the ratios overlap, and the target is 4. The follower now has the step under 0.1 s after `publish` exits, where it took 0.7 s. `publish` itself exits up to 0.5 s later.

## Scenarios

A cell has runs 1, 2 and 3. Origin bytes were 1.000 times the size in `cold-60`, and none in the other two.

| Scenario | Build | Worst wait over floor | Longest wait, s | CPU, s/GiB | Most copies taken in | First holder sent |
|---|---|---|---|---|---|---|
| `racks-holder` | 0.3.0 | 1.095 1.093 1.096 | 28.04 27.99 28.07 | 12.27 13.89 11.82 | 1.016 1.016 1.018 | 1.068 1.061 1.065 |
| | 91b2c5fc | 1.050 1.042 1.061 | 26.88 26.67 27.17 | 8.91 9.15 9.64 | 1.009 1.009 1.009 | 1.013 1.009 1.006 |
| `unequal-demand` | 0.3.0 | 1.390 1.292 1.278 | 36.24 42.42 31.10 | 15.80 18.34 16.32 | 1.037 1.035 1.044 | 0.666 0.692 0.630 |
| | 91b2c5fc | 1.499 1.484 2.065 | 34.49 36.24 32.07 | 14.73 16.47 16.38 | 1.044 1.043 1.049 | 0.712 0.639 0.621 |
| `cold-60` | 0.3.0 | 1.027 1.023 1.023 | 21.02 20.95 20.95 | 6.74 6.34 5.96 | 1.000 1.000 1.000 | |
| | 91b2c5fc | 1.023 1.025 1.025 | 20.95 20.99 20.99 | 5.20 5.94 5.80 | 1.000 1.000 1.000 | |

- The floor of `racks-holder` is 25.6 s, so 1.05 floors and 2 s allow 28.9 s. 0.3.0 met that too. The copies into each rack were not recorded.
- `unequal-demand` is worse over its floor in every run, though its longest wait is within noise. Each request has its own floor, and I did not record which request was worst.
  The least floor is 6 s, for which the target allows 1.38, so all three new runs miss it. Commits e96930b2 and fd06ecc5 changed how a port is shared after 91b2c5fc, and are not measured here.

## One machine

The ratio is the lab's: over curl, over the slower of `cp` and SHA-256, or over the faster read. CPU is that of all daemons and commands.

| Work | Build | Kettle, s | Plain tools, s | Ratio | CPU, s/GiB | Of that, the holder's | Peak, MiB |
|---|---|---|---|---|---|---|---|
| `late` | 0.3.0 | 0.917 0.955 0.976 | curl 0.510 0.538 0.489 | 1.80 1.77 2.00 | 4.06 4.57 4.43 | 1.35 1.53 1.49 | 155 161 165 |
| | 91b2c5fc | 0.896 0.973 1.044 | curl 0.450 0.497 0.511 | 1.99 1.96 2.04 | 3.90 4.22 4.33 | 1.48 1.54 1.54 | 194 199 190 |
| `step` | 0.3.0 | 0.865 0.896 0.890 | curl 0.480 0.505 0.473 | 1.80 1.78 1.88 | 4.34 4.58 4.49 | 1.53 1.63 1.57 | 217 211 214 |
| | 91b2c5fc | 0.924 1.083 1.086 | curl 0.431 0.482 0.491 | 2.14 2.24 2.21 | 3.41 3.87 4.04 | 1.17 1.32 1.39 | 333 339 342 |
| `publish` | 0.3.0 | 1.584 1.665 1.653 | `cp` 0.200 0.213 0.224; SHA-256 0.287 0.268 0.272 | 5.52 6.21 6.07 | 7.36 8.11 8.02 | | 172 157 161 |
| | 91b2c5fc | 1.668 1.673 1.917 | `cp` 0.187 0.205 0.238; SHA-256 0.274 0.268 0.255 | 6.10 6.25 7.52 | 7.14 7.46 7.23 | | 260 291 257 |
| `add` | 0.3.0 | 0.694 0.712 0.709 | `cp` 0.197 0.240 0.218; SHA-256 0.276 0.264 0.274 | 2.51 2.70 2.59 | 3.15 3.59 3.33 | | 152 172 167 |
| | 91b2c5fc | 0.587 0.646 0.727 | `cp` 0.219 0.233 0.231; SHA-256 0.270 0.285 0.283 | 2.17 2.27 2.57 | 2.68 2.80 2.58 | | 238 248 250 |
| `hub` | 0.3.0 | 0.931 0.891 0.993 | curl 0.465 0.459 0.484 | 2.00 1.94 2.05 | 2.97 3.49 3.60 | | 147 171 196 |
| | 91b2c5fc | 0.965 0.948 1.058 | curl 0.480 0.482 0.501 | 2.01 1.97 2.11 | 2.92 2.71 2.96 | | 255 193 210 |
| `run` | 0.3.0 | 0.169 0.178 0.181 | read 0.236 0.233 0.274; direct 0.252 0.247 0.270 | 0.72 0.76 0.67 | 0.24 0.25 0.27 | | 160 147 166 |
| | 91b2c5fc | 0.178 0.164 0.173 | read 0.255 0.264 0.271; direct 0.275 0.261 0.287 | 0.70 0.63 0.64 | 0.26 0.36 0.27 | | 186 221 208 |
| `late`, one file | 0.3.0 | 1.093 1.252 1.280 | one curl 4.816 4.927 4.947 | 0.23 0.25 0.26 | 3.35 3.59 3.69 | 1.07 1.14 1.17 | 150 151 146 |
| | 91b2c5fc | 0.794 0.764 0.879 | one curl 4.889 4.380 5.414 | 0.16 0.17 0.16 | 3.60 3.78 3.67 | 1.31 1.35 1.23 | 360 276 232 |
| `late`, 30,000 files of 8 KiB | 0.3.0 | 7.520 7.427 8.124 | `cp` 1.030 1.027 1.090 | 7.30 7.23 7.45 | 207 216 222 | 48.5 50.6 52.5 | 183 212 193 |
| | 91b2c5fc | 1.707 1.636 1.656 | `cp` 1.009 1.097 1.182 | 1.69 1.49 1.40 | 32.8 33.4 36.7 | 3.56 3.76 3.49 | 265 258 279 |

- `step` is slower in every run, for less CPU. On loopback a delta saves no time on the link. I did not profile it.
- `publish` is slower in every run too, but two of its runs are within 1% of the old build's worst. `late`, `add`, `hub` and `run` are within noise.
- Peak memory grew in every work.
- The target for one file is 1.25 times 16 curls, and the lab uses one curl for one file. Over the 16 curls of the same run's `late`, the ratios are 2.14, 2.33 and 2.62 before, and 1.76, 1.54 and 1.72 after.
- The targets for `publish` and `add` are over `cp` alone. `cp` was faster than SHA-256 in every run, so the table flatters both builds.
- The target for small files, 6, is for 100,000 files beside 20 `cp -r`, where 0.3.0 took 80. The lab's 16 `cp` write into one folder, and beside those 0.3.0 takes only 7.3. So 1.69 does not show that the target is met.

## Not measured

Streams, because their script needs torch. Disks, sites of hundreds of nodes, Dragonfly and a gloo broadcast. [The open work](what-the-speed-work-left-open.md) lists what to try next.
