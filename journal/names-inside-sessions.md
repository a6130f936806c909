# Names inside sessions

2027-01-08

## The problem

Leaders had spared the coordinator a connection for each member, but only in a site without names. With a namespace or a standing order, each member shook hands with it once for the
table, and again for each report, lookup and search. On 10,003 real daemons a mass join idled the origin for 22 s, a first publish timed out, and a pull by name took 19 to 35 s.

## The options

| Design | For | Against |
|---|---|---|
| Pace the connections further | No new code | 10,000 handshakes take 10 s of a core, however they are spread. |
| Members follow their leader's table, and leaders batch their reads | The coordinator's work follows the groups | A first epoch and a rebuild need each member's own word. A leader would have to vouch for it, which changes the code that keeps tags safe. Not built. |
| **The same links, inside the session** | Neither package of names changes its protocol | The coordinator still handles a few messages for each member, which I estimated at 2 s of a core for 10,000 pulls. |

The last was built, as `node/tunnel`. It is used at every size of site, so the small tests run it too. A message is encoded by its sender's goroutine and decoded by one worker, so the loop and the leaders only pass bytes.
What is over 16 KiB goes as a parcel. Records and lists of files are taken out of their messages first, so that all members get the same parcel and fetch it from each other.

That removed the greeting by way of a leader, and the closing of links after each call. It also cured a known issue: a coordinator that cannot dial now has lost copies replaced.

## What went wrong

- **A keeper that was stopping came back to life for five seconds.** Its session had ended, so the coordinator warned of it, dialled it with that warning, and took its answer for a report. An operator who waited for
  `status` to be quiet then stopped the other keeper. Only an outside check saw this. Notices now go to present members, and their answers count for no copy.
- **A later release could not join.** The test of rolling upgrades puts a second frame after each message, and the first version took the two for one.
- **A parcel outlived its session.** It waited for a paused coordinator, with the successor's equal parcel behind it, and would then have closed the link to the member's leader.
- The convener looked at every follower ten times a second, under a lock that the loop takes. That was a sixth of the coordinator's profile. It now looks at 256.

## Questions for separate machines

On eight cores, 1,200 daemons with a namespace and a standing order behave, but their own handshakes use up the processors. So one machine could not say:

1. Does a site of 10,000 with a namespace now join, publish and change its coordinator as fast as one without?
2. Why do members leave their leaders during a mass join?
3. Why was one machine's share of a release ten seconds late?
4. With half as many daemons on each machine, do a release and a takeover meet their targets?
5. Does the site recover when [most of it is replaced](losing-most-of-ten-thousand.md)?
6. Does all of that hold on the final code, with and without a namespace?
7. Do two last changes shorten the wait after a mass loss?

Machines had 8 cores, and each seed 2. The network's tunnels use the same cores, and processors vary. The release is 8 MiB at 256 KiB/s, so its floor is 32 s and its target 36.6.
Each figure is one run, with a namespace and a standing order, on a build that logged why each search began.

| | Before | 16 machines | 32 machines |
|---|---|---|---|
| 7,500 join 2,500 that pull: origin idle; worst wait | 22 s; 54.8 s | 0.1 s; 33.9 s | |
| Members that looked for another leader, in that join or in a cold start | up to 15% | 2 | 11 |
| A publish of 1 MB; until all have it | | 0.6 s; 4.4 s | |
| A pull by name on all, at worst | 19 to 35 s | 4.6 s | |
| A release to all, at worst | 43 s | 42.2 s | 34.9 s |
| The machines' processors meanwhile | | 68 to 92% busy | 40%, and 58% at most |
| Daemons held up for over a second | | 4,890 times | 20 times |
| Members that left their leaders | | 274 | 0 |
| The coordinator falls silent: origin idle | | 10.0 s | 1.7 s |

**Questions 2 and 3 have one answer: the test's machines were full.** Eight leases end together, and each machine then receives 625 times 2 MiB through a tunnel. Its daemons stand still for seconds, leaders and the successor among them.
Some also lost up to a fifth of their time to their hosts. I had expected a fault in the swarm, such as a starved node that waits 10 s for its next report. No change was made for either.

## Control traffic

It had doubled since 1e4ae05, and I suspected the abridged rosters. One member's messages during that release say otherwise:

| `Piece` headers | `Have` | `Request` | `Report` | `Bitfield` | All else |
|---|---|---|---|---|---|
| 24.2 kB | 8.1 kB | 2.4 kB | 2.3 kB | 1.5 kB | 2 kB |

A header now has the states that let its piece be hashed in parallel, and averages 484 bytes. That is about half of all control traffic with the smallest pieces, and nothing with the largest.

## On the final code

Commit 9995cc8b, with 10,019 daemons on 32 machines, and one run each. Figures marked * are of 8cb7c04a. Without a loss, every run took 1.000 copies. All five clusters took 126 core-hours.

| Work | No namespace | A namespace and `keep --all` |
|---|---|---|
| Cold start, all asking at boot | One site in 11 s; worst wait 44.1 s, and 38.2 on all but two machines | One site in 12 s* |
| 7,500 join 2,500 that pull | One site in 15 s; worst wait 32.7 s (20 machines) | 13 s; 32.9 s |
| Members that rejoined, in the cold start; in the join | 17; 0 | 0*; 0 |
| A release to all: median, worst | 33.0 s, **38.2 s** | 32.6 s, **38.4 s** |
| Its coordinator | 0.33 cores, 130 MiB | 0.40 cores, 176 MiB |
| The coordinator falls silent: origin idle | 2.8 s | 3.3 s |
| 3,008 ask for 2 TB in 200 shards, for 22 s | First byte in 0.5 s; 0.22 cores, 55 MiB | |
| A publish of 1 MB; until all have it | | 0.9 s; 5.8 s. The coordinator reached 363 MiB |
| A pull by name on all: median, worst | | 0.9 s, 4.6 s |
| `nodes`; an unknown short identifier; `prefetch --all`; `pin --all` | | 5.1; 3.2; 3.0; 32.6 s |
| Four fifths and the coordinator are killed, and replaced | | Origin idle 13.2 s, worst wait **52.4 s**, 1.215 copies* |
| Three fifths fall silent, and are replaced | Origin idle 27 s, worst wait **70.5 s**, 1.25 copies. In a second run*, **no pull ended in 75 s** | |

The release misses 36.6 s on one machine of the 32 with a namespace, and on three without. The latest lost 68% and 31% of its time to its host, the most of any in each run.
Over two seconds, the coordinator reached 1.1 to 1.2 cores in a mass join, and 1.4 after a mass loss.

The simulation cannot bring 2 TB to 10,000: that is 1.2 billion transfers of a piece, on one core. Its start and the first 4 of 8,000 simulated seconds took 316 s and 15 GB.
