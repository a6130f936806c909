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

Still to be run.
