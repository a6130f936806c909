# One type decides whether a budget is current

2027-01-05

## The problem

A coordinator may fetch a piece for free only if it knows that no live member has it. Whether it knows was decided in five
places: the terms and the gap in the membership package, and three small types in the coordinator. Each had been added for one
failed schedule. No file stated what they guaranteed together, so nobody could tell whether a rule was still needed.

## What I chose

`membership.Coverage` now answers the question alone, under one invariant: *the budget is current only while it accounts for
every lease that any coordinator has sent to a member that is not dead.* A gap makes it doubtful. It becomes current again when
every member has reported, or when a quorum of witnesses shows that the coordinator's copy is from the latest term.

Writing the invariant down removed two timers. They guessed how long an old report might wait in a socket. Now a report counts
only if it starts a session, or acknowledges the term that was opened after the gap.

It also showed three holes, each of which now has a written scenario in `lab/sim/coordination_test.go`:

- A restarted node became a witness as soon as it had heard *any* term, even an old one from a coordinator that was behind.
- A coordinator won ties as soon as it had had a majority for an instant, before anyone had acknowledged its term.
- The successor of a seed that had never begun to lease did not wait to be found by a running site.

A fourth showed later, when a change of timing moved an old schedule. Half of a site counts as a witness only for about a second
after it last heard a coordinator. But a minority's own coordinator sends heartbeats too, and those restarted that second. Now
only a heartbeat from a coordinator with a quorum and no gap does.

The rules now have tests that fail when they are switched off, one at a time, instead of random seeds whose meaning drifted. Of
18 rules that I switched off against the old seeds, only 3 were noticed.

| Membership and the replicas, without tests | Lines | Flags in structs | Timestamps in structs |
|---|---:|---:|---:|
| At `4c99ebf` | 2,239 | 18 | 21 |
| With `Coverage` and explicit states | 2,487 | 2 | 20 |
| With [slow uplinks](a-coordinator-on-a-thin-uplink.md) and the index of stored files | about 2,770 | 4 | 23 |

So the flags are gone, but the code did not shrink. Some of the new lines are comments that were missing.

## Persisted terms and a per-disk incarnation

The textbook alternative is that each node saves its term, so that it is still a witness after a restart, and that a number
chosen when the disk is first used tells a restart from a wipe. I tried it in the simulation only, and did not commit it. The
term was saved beside the roster, with no delay, and a disk without a term stood for a new incarnation.

| | Terms in memory (kept) | Terms on disk |
|---|---:|---:|
| Schedules aimed at returning seeds that break the bound, of 10,000, with no second site excused | 134 | 137 |
| Their mean longest wait | 6.26 s | 6.23 s |
| Ordinary random schedules that break it, of 4,000, likewise | 2 | 2 |
| Their mean longest wait | 27.80 s | 27.73 s |
| A node comes back from a snapshot of its disk | Holds | Breaks the bound |

It saves a quarter of a percent of the wait under faults. In return, every new term would wait for a disk on a quorum of
machines, which are busy writing a release just then. And it is wrong for a disk that has been rolled back: the snapshot has the
right incarnation and an old term, so its node swears that there was no later one. Treating every start as a new incarnation
covers empty disks, old disks and restarts with one rule, so that is what Kettle does.

I had expected an incarnation number to help with [a seed that has lost its disk](a-seed-with-an-empty-disk.md). It cannot. The
number is useful only to a node that remembers the old one, and the trouble arises exactly when no such node is in reach.
