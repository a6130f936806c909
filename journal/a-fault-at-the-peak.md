# A fault at the peak

2027-01-10

## The problem

When a floor is seconds long, one timeout is most of the wait. The target is that one silent machine adds at most four seconds, where the slack or another copy covers it.
Nothing measured that, so `kettle-lab sim peak` came first. It pauses or powers off one machine at a random moment of a release whose floor is 8 s, and subtracts the same run without the fault.
*Shards* are two files of 32 MiB and six tiny ones, *medium* 16 of 4 MiB, and *small* 160 of 400 KiB. Twelve machines ask. Each row has twelve moments.

| Powered off | 53a59376: worst, and runs over 4 s | Now |
|---|---|---|
| Shards or medium: a fetcher, the coordinator, a replica, or one of two holders | 1.2 s, none (24 machines, 20 moments) | 1.2 s, none (fetcher and coordinator) |
| Shards or medium: the spot machine with the only copy | 58.8 s, all | 1.8 s, none |
| Shards or medium: most of the spot machines that ask | 59.8 s, 5 of 24 | 1.9 s, none |
| Small: a spot fetcher, the only holder, or most | 60.4 s, all | 3.4 s, none |
| Small: any lasting machine | 59.7 s, 12 | 59.8 s, 4 |
| Small: a replica | 59.7 s, 10 | 1.0 s, none |
| Small: the coordinator | 55.2 s, 2 | 1.1 s, none |
| Small: a lasting machine that is fetching | 59.7 s, 12 | **59.6 s, 12** |

With 1,500 members and twelve askers, the worst of three moments for shards and medium was 3.5 s, for the spot holder.
On twelve real daemons, with three alternating runs on a busy machine, a pull whose only holder had vanished took at worst 61.8 s before and 5.0 s now, where a cold pull takes 1.2 s.
Small files with a floor of 4 s, of whose eight spot askers six vanished, took 63.6 s and 7.8 s.

**My wrong guess** was that large files needed a new design too. They already met the target. Every long wait came from a spot machine, or from a file with no slack.

## Spot machines

A spot machine is dead after three seconds of total silence. Its pieces and leases are written off, and nothing else changes.

| Option | Verdict |
|---|---|
| Drop it from the roster, as after `--dead-after` | Where all are spot machines they vote, so a short cut would change the quorum. Not built. |
| Go by its reports alone | A paused machine would count as dead. So would the members of a large site whose leader has vanished. Not built. |
| **Keep it listed, and require a probe that its machine has ignored** | Chosen. |

That needs a probe for each. At 16 a second, 240 spot machines that vanished together cost 13.4 s: a lost piece stays paid until every machine that could have received it is accounted for.
Each ignored probe now lets 16 more start, up to 2,048, and the same runs cost at most 3.1 s.

Most members of a large site report every 3 to 10 s. The coordinator now asks the few that pulls depend on for a report in every pulse. I did not measure that by itself.

## Files without slack

Once the origin has been asked for such a file, a second request passes the bound, and nobody can tell what a silent fetcher has read. So the work is to make that moment rare.

| Change | What it gains by itself |
|---|---|
| A lease is sent only to a fetcher that has reported since it was drafted. The question goes out with the replicas' copy. | A machine that is already silent gets no lease. The window before the request was up to 1.1 s, or 20 s in a large site, and is now a round trip. It does not show in the table, whose victims are mostly fetching already. |
| The replicas' copy names the fetcher of each lease. A successor forgets the lease once that fetcher has reported. | `TestLeasesThatWereNeverSentHoldUpNoPull` passes, where it waited for a minute. |
| Tiny files fill one fetcher before the next gets any, at first to 32 leases or seven slots. | Any machine: 11 of 12 runs over 4 s became 3. A replica: 11 became none. |
| The coordinator takes no lease in the quarter second after others were given a listing. It has each listing first, and used to get `config.json`. | The coordinator: 1 of 12 became none. |
| A shared file keeps room under the bound for one fetcher more than it has. | Two fetchers of a file of 16 pieces that are paused with their leases cost seconds, and not a minute. Such a file has three leases at once in place of four. |

**Fewer fetchers cost speed.** On twelve real daemons and 14 cores, with links only a quarter faster than the origin's, 400 files of 400 KiB took 5.4 to 5.8 s with the first and third changes, and 5.1 to 5.3 s without.
1,500 files of 20 KiB took 5.4 to 8.0 s against 4.8 to 6.1. So a fetcher is now filled only to eight leases, and to a quarter of its uplink. In the simulation that gives back a little: 4 of 12 runs wait, where 2 did.
The first form is in 5fb03c88. I have not timed the second on real daemons.

**An open doubt.** 300 real daemons that lose three coordinators took 62.7 s on 14 cores, against 53.8 s for 53a59376, in one run each. The simulation shows no difference, and the swarm had changed too.
The origin idled while a wave of pieces spread, which is when a fetcher's report waits behind its uploads. 19b166f0 asks for the report only where a file is under 8 MiB. I had no idle machine to time that,
and three schedules of `TestARackGoesOnWithoutAllItsGateways` then missed their limits, so it was taken out again.

Not built:

- **Sending a small file to the coordinator with its fetcher's report.** The window is the origin's round trip, 20 to 80 ms. A neighbour has the file a millisecond or two after that, so this would close very little of it.
- **Fetching a small file in quarters, each passed on before the next.** Only this removes the wait. It takes four times the requests and the round trips, for every small file.
- **Storing a small file only once a second machine has it**, and calling it unheld until then. The origin would still send it twice.

**What stands in the way** is the last row: a lasting machine that falls silent while the origin answers its requests for small files. That needs an exception to the bound.

## What the changes uncovered

- With the coordinator no longer first, `TestAHubFailureDoesNotHideABadUploader` waited two minutes. A file that had to come in one response went to the member that had not passed on its first pieces. The coordinator had been spared that by luck.
- `TestACoordinatorOnAWeakUplinkStepsDown` judged four schedules, of which any change to a message draws new ones. On the same 240 seeds, 7 are late on 53a59376 and 9 now, with medians of 1.142 and 1.146 times the floor, and worst runs of 1.32 and 1.37.
  That difference is within chance. The test now judges 24. Making the coordinator wait a whole second for other askers changed nothing: 3 of 48 were late either way. The time goes into its queue, which takes 3 s to drain before a successor can start.
- The test of vanishing spot machines also demanded 1.3 copies of each small file. What a dead fetcher was receiving has to come again, so it now relies on the simulation's own check of the bound.
- A coordinator whose suppliers had all vanished took its own port for failed, and stepped down: in 3 of 32 mass losses, against none on 53a59376. I do not know which change made that possible. It now stays while a third of its members have missed a report, and none of the 32 steps down.
