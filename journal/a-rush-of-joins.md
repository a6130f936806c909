# A rush of joins, and the wait after a mass loss

2027-01-10

All figures are from `kettle-lab sim scale --nodes 3000`, one run each, on a floor of 32 s. `--dearer` makes handshakes and messages cost more, so that 3,000 behave like 10,000 on busy machines.

## The late origin

With 10,000 real daemons that booted and asked at once, the origin began after 12 s. Each newcomer near the head of the line displaced a replica. That opened a term, which a majority had to acknowledge,
and the next displacement came first.

| Option | Verdict |
|---|---|
| Keep the replicas while the rush lasts | The heirs then lack the budget, so a takeover in a rush waits for every member. It also needs a definition of a rush. Tried in an experiment: 40.3 s became 34.8. |
| Keep them, and add the heirs | Every lease would wait for about 25 replicas. Not built. |
| **Have the displaced replica confirm that it has dropped its copy** | Chosen. The term was needed only to outdate that copy. A replica that does not answer still costs a term. |

## The rejoins

A member that became a steward left its leader and joined again. Keeping the old stewards would leave the heir with a leader, and so many seconds late in missing the coordinator.
So whoever is asked by a newcomer now looks at its rank, and names no leader if it will be a steward.

| `rush`, `--dearer 10` | Worst wait | Origin starts | Origin idle | Sessions for each node |
|---|---|---|---|---|
| 53a59376 | 40.7 s | 3.7 s | 5.1 s | 1.031 |
| Both changes | 35.5 s | 3.4 s | 0.1 s | 1.000 |

The machines boot over six seconds, and the first lease waits for the first term.

With 10,000 at the usual costs, booting within a second, the origin starts after 1.0 to 1.1 s, before and after. In some runs a seed that started late got no answer from the swamped coordinator within 0.6 s, and led too: about 3,000 machines joined twice.
A seed that a crowd is asking now waits up to 4 s for another's answer. A first version also asked for an empty roster and 256 askers, and two of four runs still had the rival. With 64 askers and a blank disk, three of three had none.

## Why the wait after a mass loss grew

The suspect was `stillLosing`, whose wait had gone from 4 s to 10. It is not to blame: it ends when the last machine to fall silent has been missing for `--restart-grace`, and going on sooner would leave that machine to hold up every lease.
The simulation lost its machines in one instant and spared the coordinator, so it showed 9 s. `most-and-coordinator` loses four fifths over three seconds, the coordinator among them, and idles for 21.5 s. A trace of 1,500 showed why:

| Seconds after the first loss | What happened |
|---|---|
| 1.3 | A successor takes over. |
| 3.0 | It is lost too, as most are. |
| 9.4 | Its stewards miss it. A new coordinator's members allow for late heartbeats. |
| 11.8 | The next takes over, and begins the ten seconds in which its group may gather. |
| 21.8 | The group goes on. |

The members were already searching before that takeover, so the search now counts towards the ten seconds, for up to the time that a member takes to miss its leader. The origin then idles for 16.8 s, with `--dearer 3`.
With the coordinator spared it is 9.1 s, and with spot machines 0.5 s. **The target of 12 s is missed** where two coordinators are lost in a row. What is left is the 6 s in which nobody misses the second. Shortening that brings back false takeovers under load.

## A site that is cut as it is founded

`sim replay 25 --amnesia` took two copies in a cut of 14 s. The first coordinator had been cut off before any member acknowledged its term. It agreed a roster of two with itself, and took the machines that had started with it for replacements.
Such a coordinator no longer counts newcomers, and waits for `--dead-after`. None of 2,500 such schedules fails now.
Counting the unconfirmed among the missing into the site's size would not have helped: the side was still three of four.
