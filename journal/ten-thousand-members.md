# Ten thousand members

2027-01-08

## The problem

When 7,500 real daemons joined 2,500, the whole site collapsed, and was still down four minutes later. One file of a repository of 100,000, pulled on 40 machines, unseated
the coordinator. Profiles and reading gave five causes:

1. Each join was sent to every member, and each rewrote its roster twice: 52 MB at 1,000 members.
2. In a takeover every member could send its roster, and the successor merged each in quadratic time.
3. A full set of connections closed an old one for each new one.
4. Members heard their coordinator every 10 s, so they took 21 s to miss it. Then all dialled one successor.
5. The coordinator sent each asker the whole listing, on the link of its heartbeats.

## What was built

[protocol.md](../docs/reference/protocol.md#large-sites) has the rules.

| Part | What it gains by itself |
|---|---|
| Stewards, and abridged rosters | One join at 300 real daemons writes 0.2 MB, against 4.7. The round that confirms it adds about 2 kB for each member, shared by all changes of that minute. Simulating 3,000 nodes took a third of the time. |
| Stewards that watch twice a second, and a summons | Simulated, 3,000 nodes, silent loss: the origin link idled for 0.5 s, against 7.0. |
| Leaders, in place of the summons | See the next section. |
| Parcels | 100,000 files on 40 machines: 8.9 s and no takeover, against 21 to 35 s and a takeover. |
| 64 handshakes at a time, and tenure for links | Not measured alone. |
| Counts once a tick, and only changes of coverage to the replicas | Not measured alone. |

A steward still rewrites its whole roster, 260 kB at 10,000, up to a few times a second while the site changes. A log of changes would cure that, and was not worth a second format.

**Who votes.** The simplest design was a committee of 63, drawn by hash. A takeover would then need nobody else. It was not built: a side with 55% of the machines would have a minority
of the committee about one time in five, and the rule is that most machines go on at once. So all still vote. A member need not know what a change was in order to confirm it. It need only be able to tell an old roster that it is old.

**The price.** If every steward is lost, the rest wait `--dead-after` although they may be a majority, and forget what paused members held. A side with none of the first 64 in line, and none of the first four of its rack,
does not gather at one coordinator. With `--head 4` that was 20 of 1,000 schedules of mass loss.

## Flat, or with leaders

Commit 2ef1bc55 is the flat design: every member has its own link, and the stewards call the rest to the successor. I expected it to do, from 0.4 ms a handshake. With its packets and its join, a member cost about 1 ms, and more through the cluster's tunnels.

| 10,000 members | Flat | Leaders |
|---|---|---|
| *Light members and 27 real daemons, on eight busy cores* | | |
| All join | 34 s | 11 s |
| The coordinator, idle | 236 MiB, 0.26 cores | 59 MiB, 0.12 cores |
| A pull after its silent loss; after it is killed | 7.4 s; 5.1 s | 2.9 s; 2.5 s |
| The successor's processor time | 9.8 s | 2.2 s |
| *Simulated, with handshakes and messages at twice their cost: the origin link's idle time* | | |
| The coordinator is killed | 1.5 s | 0 |
| It falls silent; with its heir | 4.4 s; 5.8 s | 0; 0.1 s |
| One machine in twenty falls silent | **1.0 s, 1.002 copies** | 3.0 s, 1.031 copies |
| *Real daemons on 18 machines: the same, after a silent loss* | 22.7 s | 2.9 to 6.3 s in four runs |

The flat run on the cluster also had the old tallies, and a fault in `quorumHeardLately`. With light members, newcomers had meanwhile begun to ask one seed at a time. So both comparisons flatter leaders somewhat.
Leaders lose where one of them dies, since its whole group is silent for some seconds. They were kept because a takeover is the fault that stops everybody, and because they replaced two mechanisms: the summons, and the old relay.

A leader bundles reports, and does not sum them. Summing would make it a second place that knows who holds what, and reports were under a tenth of the coordinator's profile.

## On separate machines

Light members pull nothing, and share a few cores. Whether whole daemons meet the targets took 16 machines of 8 cores, with 625 daemons each, and two of 2 cores for the seeds and the hub. The network's tunnels use the same cores, and
processors differed between runs. The release is 8 MiB at 256 KiB/s, so the floor is 32 s. Each figure is one run. All seven clusters took 70 core-hours.

| The question | The answer | What it showed |
|---|---|---|
| 1. Does the flat design do? | 7,500 joined in 50 s, but no pull ended in 70 s. | A report that is due every 10 s is often late by more than the 0.5 s that a quorum allowed. |
| 2. Do leaders? | They joined in 12 s, and the 2,500 waited 35.0 s at worst. A cold start was still 57 members short after 45 s. | Under congestion members left healthy leaders, and two successors took 40 s to meet, because a rival waited its turn among thousands of probes. |
| 3. Do the cures work? | Cold start in 28 s. Idle for 5.5 s in a takeover. | A leader that was no steward looked for a leader itself. A rush of newcomers caused a false takeover. |
| 4. And now? Two runs. | Cold starts in 18 and 23 s. Idle for 4.7 and 2.9 s. One copy in health, with medians near 33 s, but **worst waits of 42.7 and 43.6 s**, against a target of 36.6. | Each time one machine of the 16 was late, for no cause that I found. The others ended within 38.7 and 36.4 s. |
| 5. With a namespace? | No origin byte for 40 s, and several takeovers. | |
| 6. What starves the coordinator? | Handshakes. The origin idled for 26 s. After a silent loss, a publish took 2.3 s. | A newcomer took its site for an empty one, so it called about names at once. |
| 7. Is that cured? | **Not enough.** One site in 34 s and no takeover, but the origin idled for 22 s, and the first table of names took 111 s. | Each member's links for names still go to the coordinator. They should go to its leader. |

Machines that asked as they booted were all served, within 57 s. A pull by name on all 10,000 took 19 and 35 s, `kettle nodes` 7.6 s, and a prefetch 20.5 s, which is one period of its polls.

**A wrong guess.** Eight leases on so thin a link end together, and the site then moves eight pieces at once. Two leases at a time were the first run of question 4. The worst wait was the same, and a takeover cost more, with less work in hand.

## The simulation

It charges 0.6 ms for a handshake and 40 µs for a message, from profiles of a real coordinator, and each turn the time that it takes. On the old code at 3,000 nodes it showed 7 s of idle link, and
0.29 needless sessions for each node in a cold start. That took 15 GB, so the collapse at 10,000 was never simulated. Now 10,000 take 33.1 s from a cold start, and 32.3 s with a silent loss.
It is kinder than the cluster, since pieces and the kernel cost nothing there. Every fault of questions 2 to 7 needed real machines.

`sim search --head 4` gives a dozen nodes stewards and leaders. To see past the sides that never gather, I also ran it with the whole line listed in each abridged roster. Searches of both kinds, and plain ones, found three faults:

- A roster that was abridged before any edition was agreed could never go on.
- In a site of spot machines that had lost two, the first lasting machine to join was one of three voters, for good.
- A newcomer joined half of a site as a cut healed, and that half went on 75 ms before it heard the other. A last probe before going on cured it (14a86cb9), but allowed only one tick. A group now waits 2 s after the first newcomer that was slow to find it.
