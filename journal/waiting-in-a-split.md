# Waiting or fetching again in a split site

4 January 2027

The smaller side of a split cannot tell whether the rest are dead or fetching. It can wait, or fetch a copy
of its own. `--split-wait` says how long it waits first.

Simulated: 20 nodes pull 256 MiB at 4 MiB/s, a floor of 64 s. At 25%, eight are split off, and both sides
keep the origin link. Each cell is the majority's worst wait, the worst of anyone, and origin bytes over
size, the worst of five seeds.

| The split lasts | Wait 2 s | Wait 1 min | Wait 10 min |
|---|---|---|---|
| 5 s | 68 s, 68 s, 1.03 | 66 s, 66 s, 1.01 | 66 s, 66 s, 1.01 |
| 2 min | 113 s, 114 s, 1.75 | 66 s, 127 s, 1.75 | 66 s, 140 s, 1.01 |
| 15 min | 113 s, 114 s, 1.75 | 66 s, 127 s, 1.75 | 66 s, 667 s, 1.75 |

Fetching at once is not simply bytes for time. The two sides share one origin link, so the second copy
slows the first: the healthy majority goes from 1.04 to 1.77 times the floor, to save the minority 26 s of a
two-minute split. A wait that outlasts the download costs the majority nothing, and a real download takes
about ten minutes. So that is the default. It is a poor one for the minority of a split that never heals,
whose pull says what it is waiting for and which flag ends the wait.

The experiment is `TestExperimentSplitWait`, in commit 83ddcbf.
