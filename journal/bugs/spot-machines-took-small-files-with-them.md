# Spot machines that vanished held up small files for a minute

Found by: a review of the promises.

2027-01-09

**How it showed.** Three lasting machines were idle, and 18 spot machines pulled a release. Some vanished silently, and the others then waited for `--dead-after`.

**The cause.** [Lasting machines fetch](../lasting-machines-fetch.md) only if they ask. Eight leases cover more of a small file than its slack, so what the lost machines were fetching could not be fetched again.

**The fix.** If several spot machines want a public file of under 16 MiB, and no lasting one does, up to two lasting helpers fetch it.

| Simulated runs of 20 that waited a minute | Lost | Before | After |
|---|---|---|---|
| Two files of 64 MiB and a tiny one | 16 | 0 | 0 |
| Files of 4, 4 and 8 MiB | 16 | 14 | 0 |
| 80 files of 600 KiB | 4 | 20 | 0 |
| The same | 16 | 20 | 0 |
| The same, and the lasting machines ask too | 16 | 1 | 1 |

**Also tried.**

- A handicap of 127 leases instead of 16, for a small file that lasting machines want too. No count changed. In the last row's late run no spot machine had a lease. The coordinator changed twice
  within two seconds of the loss, and the third counted pieces as paid that had never been leased. That is [a bug of its own](leases-that-were-never-sent.md).
- Saying in each want whether the file is public. Every report grew, and two simulated tests of speed changed their verdicts. The coordinator now asks one member.

**What is left.** A file that only spot machines have. One that has vanished looks like one that is cut off for 50 s, and promise 3 forbids a second copy for that. Both promises can hold only if lasting machines
store all that spot machines pull, for which they may have no room. A private file is left to its askers, since a helper takes a signed link only under `--allow-origin`. Helpers use no other origin than the hub.

**The cost.** Two round trips before such a file begins, and up to a second if no helper answers. On a busy machine with an unlimited hub, two spot daemons took 7.6 s instead of 3.4 s for 3,000 files of 21 KB, and
their one helper fetched 59% of them. Those requests carry no token; after a 429 the askers go on by themselves. `Locate` has one more field.

**The tests.** `TestSpotMachinesThatVanishHoldUpNoSmallFile` and `TestALastingMachineFetchesSmallFilesForSpotMachines`. `TestASpotMachineThatVanishesWithTheOnlyCopyHoldsUpNoPull` is expected to fail.
