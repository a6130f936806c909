# Names are kept by Raft, over disks that are not trusted

2027-01-08

## The problem

[The first design](published-names.md) had a consensus of its own, in which every machine voted. Six known issues could hide a tag or
bind it again. After a power cut, `publish` waited for an operator if any one machine stayed off, and in a large site one always does.
Its leader polled every member: 1,000 machines took 47 s to start with `--namespace` on 32 cores, and 9 s without.

Raft cures the first and the last. But Raft trusts its disks, and Kettle promises that a machine with an old or empty disk catches up before it
votes or answers. An old disk cannot be told from a current one, so every restart has to be treated as if it were old.

## Options

Only the last was built. The others were worked through on paper, so they have no numbers.

| Option | Verdict |
|---|---|
| Mend the old protocol | Each rule for a rare case had brought cases of its own, and it ran outside any deterministic simulation. |
| `hashicorp/raft` | It owns goroutines and timers, so it cannot replay from a seed. |
| etcd's Raft as usual, with stable IDs and a log on disk | A rolled-back voter votes twice in a term, or makes a majority with one that has missed an entry. |
| The same, with a recovery round at each start, as in Viewstamped Replication | The leader's record of a voter would go backwards, which the library treats as corruption. Votes from the forgotten past may still be on their way. And a rebuild or a `give-up` needs a second mechanism. |
| A new ID at each start, the log on disk, and the best log wins after a power cut | Sound, but the best log's uncommitted tail must travel with the new group's first position, and be merged only once that commits. Voters and other machines would have different disks. |
| **A new ID at each start, Raft in memory, and only committed entries on disk** | Chosen. |

The choice rests on one fact: sites already merge their tables, so a table is a set that only grows, and any two copies can be joined.

- **The log carries outcomes, not commands.** The leader decides from its own table, so deciding need not be deterministic, and a voter of another release cannot drift.
- **Disks have only committed records**, so joining all of them is always safe. A power cut, a first start, an upgrade, lost disks and `give-up` are then one procedure, and
  differ only in who must answer. A snapshot is a position, since the table reaches voters as it reaches everyone.
- **Commit is not enough.** An entry that is committed in memory could be read and then lost. So nothing enters a table until most voters report it saved. That costs one more
  round trip than plain Raft, and the same one sync. In return a slow disk never delays an election.
- **Members follow the coordinator, not the leader.** The membership already notices when that fails, so the table needs no heartbeat to each member, and a change of leader moves one link.

The library draws election timeouts from `crypto/rand`. So only the leader is ticked, and followers call `ForgetLeader` and `Campaign` from a seeded timer.

## What it costs

- After a power cut, every voter must return. With one away, a restarted majority might be a bad disk and a voter that missed an entry.
- A pause of 4 s counts as a restart. That stops hung voters that were given up from answering when they wake. If most voters hang while another is lost, the site needs `give-up`.
- Goodbyes shrink the voters to one, whose backup then looks like a whole site. `--bootstrap-expect` closes that, at the price of a wait after a real scale-down.
- A record that was committed, but on one disk only when all stopped, can return with that disk after the tag has been bound otherwise. Its publish never succeeded, and the conflict is loud.
- The coordinator has a second link to each member: 78 MiB against 49 at 1,000 members. The old design took 102.

## The checks

A simulation runs the real table on 2 to 8 machines, with crashes, power cuts, goodbyes, splits, firewalls, pauses, slow and full disks, and wiped or rolled-back minorities. Porcupine checks
each history of publish, unpublish and resolve, and the site must heal after every round with no operator.
The last searches ran 4,000 seeds without a failure, 1,000 of them after the last fix: `go test ./internal/core/names -run Histories -seeds 1000 -first-seed 3041`.

It passed on its first run, which proved little, so I broke the code on purpose. Histories that were not linearizable, of 150:

| Fault put in | First simulation | With slow disks, and faults aimed at changes of voters |
|---|---|---|
| Decide before earlier entries are durable | 134 | 137 |
| Decide two commands on one name in one entry | 92 | 117 |
| Answer before the asker's table has caught up | 53 | 29 |
| Read without confirming the leader | 9 | 6 |
| Answer before the voters have saved | **0** | 9 |
| Start an epoch with a majority of voters | 2 | 0 |
| Start it without promises; end a change of voters early; ignore `--bootstrap-expect` | 0 | 0 |

The last two rows have tests of their own. No search found a wrong answer in the real code. These stalls were found:

| Found by | Stall | Cure |
|---|---|---|
| A scenario | `give-up` started one epoch after another, each before the last had a leader | Wait anew after each |
| A scenario | A leader said goodbye with its vote, because a new coordinator had named no candidates yet | It waits until a coordinator says that there are none |
| The old design's tests | Goodbyes just after a silent loss left the vote with the lost machine, whose last word was a second old | Call the roll before each change |
| The old design's tests | The coordinator stopped along with the voters, and nobody named the one machine that stayed | It waits for them |
| Seed 1480 | A machine that had promised an epoch which never came could never vote again | It becomes a new run |
| Reading | A leader that only the coordinator could not reach served nobody | Another voter takes the lead |
| Reading | A voter whose address had no route was never replaced, since each failed dial restarted its timeout | Only its own word does |

## At 1,000 machines

Real daemons on 8 cores of a busy machine, with disks in memory. Seconds until all are members, one figure for each run:

| | With `--namespace` | Without |
|---|---|---|
| The old design | 35 | |
| Members dial the coordinator | **172** | 17 |
| The coordinator dials, 32 at a time | 62 | |
| It also lets joins go first, and a link outlasts a member's search for the same coordinator | 30, 20, 12, 16, 29 | 8, 12, 13 |

I had guessed that one more handshake for each member would not matter. It made heartbeats late, so members left their coordinator, 18 times each, and
every return cost another handshake. In a profile of the last row, the coordinator's time goes to recounting the roster and to handshakes.

A publish of 100 kB took 0.11 to 0.61 s. In all 20, every machine had written the tag to its file before the command exited, because the push overtakes the keepers' last step.
An idle coordinator used 13% of a core, which is within the noise of one without names.

The first publish after the coordinator's silent loss took 24, 12 and 10 s. In the second run, the publisher's log shows 8 s until it had a new coordinator. In a last run, while other work
shared the cores, the publisher was still out of touch with its site when the run's four minutes ended. I did not find the cause, and ran no control without names.
