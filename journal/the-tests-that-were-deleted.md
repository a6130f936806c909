# The tests that were deleted

Between 1e4ae05 and 9d35e39, 226 tests went. Most went in a few large commits, each with the mechanism that it removed. About 68 had been
read, and those showed two regressions. So someone who had written none of the code read all 226, and asked of each whether its *behaviour*
is still promised. A successor was mostly matched by its name; about 25 were read.

| Ruling | Went with its mechanism | Has a successor | Ported, and passes | Fails | No test |
|---|---|---|---|---|---|
| Ranges: one rule for resumes | 26 | 10 | | | |
| Private files: no samples, no joined names | 25 | 19 | 4 | | |
| Kept or cache: additions stay, and cache may always go | 13 | 19 | 9 | | 1 |
| Names are kept by Raft | 15 | 23 | 3 | 10 | |
| Who may use the origin: a machine is known by what it keeps | 12 | 9 | | | |
| Versions: no older protocol | 8 | | | | |
| A hold outlives its guard for a fixed time | 3 | 3 | | | 1 |
| The fault model | 2 | 3 | | | |
| Others | 1 | 7 | | | |
| All | 105 | 93 | 16 | 10 | 2 |

46 of the 226 were expected failures. The 16 ports became 13 tests, in 860af8dc.

## The ten that failed

All were about names, and all passed at 1e4ae05. The ports only approximate what the old roster told the service.

- **Four restore a backup or a copy of a disk.** Raft had replaced the code that recognised one. Copies are recognised again, and these pass.
- **One starts from disks that are older than the namespace.** That is cured for copied folders. A snapshot of a filesystem is a known issue.
- **One has empty disks deny a name while a machine is known to be away**, even below `--bootstrap-expect`. Cured.
- **Two have a site deny the tag that its wiped seeds confirmed behind a cut.** Cured, unless the seeds had said goodbye or were replaced.
- **Two now wait for an operator**, and say so: when one of three voters is lost as another restarts, which is a known issue, and when most
  voters move while an old address still counts as away.

## Ports that failed, and were wrong

- A second reader of a stored private file now gets it after a forced push. It used to fail, because each token needed a proof of its own.
- An addition that is refused as private may evict cache first.
- A second addition of one file waits for the first, so a test that runs one inside the other hangs. Its successor runs them side by side.

## Still without a test

- A volume's hold across an upgrade. The conversion copies the record whole, and its fields are the same. Jobs and timed holds are tested.
- Two publishes that race for the last room. A port passed 13 times, but nothing promises that one of them wins, so it was not kept.

## What to do next time

Every regression was in a test that went when the tests of names moved to a new harness. Their inputs belonged to the old mechanism, but
their assertions did not. Ask what a user would see in each, before it is deleted.
