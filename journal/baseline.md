# The baseline

2027-01-04

Commit `d29f215` is the first that does the main job. Later versions are measured against it:

    git worktree add /tmp/baseline d29f215 && go -C /tmp/baseline build -o /tmp/baseline/kettle ./cmd/kettle
    kettle-lab run scenarios/cold-60.toml --kettle /tmp/baseline/kettle

Its first runs, one each, on a 32-core machine that was doing other work:

| Scenario | Worst wait / floor | Origin / size | CPU s/GiB |
|---|---|---|---|
| cold-60 | 1.017, 1.021 | 1.000 | 9.0, 6.4 |
| site-1000 | 1.031 | 1.000 | 12.7 |
| warm-200 | 1.306 | 0 | 12.0 |
| one-to-one | 3.97 s | 0 | 4.3 |

It is not a straw man: it has the same protocol, store and hashing as what followed, and it already pools sites. It is
also not safe. All 36 fault scenarios passed the first time they were run, and that was luck: two of them failed on
later runs ([write-ahead leases](write-ahead-leases.md), and a dead origin link that was never noticed), and the
simulation and the hostile-peer tests then found many more faults. One green run of a fault scenario says little.
