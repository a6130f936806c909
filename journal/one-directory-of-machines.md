# One directory of machines

2027-01-10

## The problem

A site described a machine in two places, both by address. The roster's *away list* was saved, but had only machines that had left, and was copied and sent whole at each departure.
The *jobs directory* had names and labels, but only three successors had a copy, and no disk. Three expected failures came from that: a drain was forgotten at a takeover, drained machines kept their votes,
and a machine that stayed off after a restart failed every `--label`. Members also described themselves in three more streams, one of them a second heartbeat.

## The design

`core/machines` has one record for each machine. It travels in the stewards' heartbeats as changes, and is saved with the roster, under the roster's edition. So it needs no agreement of its own.

**The key is the ID and the address, not the ID alone.** Clones and backups of a data folder share an ID. With the ID alone, two live clones would be one record, and an old backup would replace a machine that has
later additions. So a machine at a new address still has to keep the same files to strike out its old record. What the ID adds is certainty about a *different* machine at an old address.
That was guessed from an empty roster, and the guess failed once the newcomer had saved one.

| A departure and a return, with a steward told of each | 100 members | 10,000 members |
|---|---:|---:|
| `BenchmarkADepartureAndAReturn` | 4.3 µs | 4.1 µs |

## Which records may wait

The first version (3d43a78c) sent every record at once. Two simulation tests then failed, and I guessed that the extra bytes hurt a coordinator on a weak uplink. **For those tests that guess was wrong.**
Over 200 seeds, 12 runs were late before and 9 after. Each test pins a few seeds, and any change of a message's size draws those afresh. Both pass again with the final messages, and that is luck too.

But the simulation's machines have no names or labels. With 62 bytes of those added for the experiment, the guess held for a cold start. These are 100 seeds of a site of 20, whose first seed uploads 10 KiB a second:

| | Mean wait over the floor | Runs over 1.3 |
|---|---:|---:|
| Before | 1.148 | 1 |
| Every record at once, no descriptions | 1.162 | 1 |
| Every record at once | 1.216 | 12 |
| **Descriptions wait for the uplink** | 1.169 | 3 |

So only *vital* records are sent at once: those of machines that keep files, are drained or are absent. A coordinator that lacks any other record takes the member for a lasting machine with unknown labels,
which can only make a command fail. A site of 60 showed no difference either way.

That reasoning was wrong for a *changed* description: the successor then has an older record, and `--label` selects by it.

| Option | Result |
|---|---|
| Every record with labels is vital | The third row above: 12 late runs in 100. |
| A successor takes the labels of every absent machine for unknown | Any machine that is off then fails every `--label`, which the directory was built to cure. Not built. |
| The coordinator lists the old labels until the stewards have the new | It then selects a running machine wrongly. Not built. |
| **A relabelled record is vital, and the list is unsure until the change is announced** | Chosen. A new site has no such record, and commands already wait for a sure list. |

A coordinator with no record of a returning member takes it for relabelled, since another steward may have one. A machine that is switched off before any list was sure may keep its old labels,
as if it had never started. Sending the change in the same turn was tried, and is no cure: the test loses every message in flight. So the test now waits for a sure list, as `kettle nodes` does.

## One status

What a member keeps for the fleet is now a field of its `Report`, sent on change. The session already orders messages, begins afresh with each coordinator, and says who is present. That replaced the keepers'
heartbeat, and the orders' own stream with its serial numbers. A member's name and labels moved to its `Join`. Two things stay apart:

- **A prefetch's poll.** Its answer must be newer than the question, which a status that is sent on change cannot show.
- **The greeting that fetches the namespaces.** It is a request with an answer, made about once in a quarter of an hour.

## What it costs

Equal seeds of `sim table`, 14 runs: the worst wait over the floor was 1.081 before and after, and the median 1.027 and 1.029. `sim scale` at 10,000 nodes, one run each, without descriptions:

| Worst wait; time to form | Before | After |
|---|---|---|
| Cold start | 33.0 s; 3.3 s | 33.0 s; 3.2 s |
| The coordinator falls silent | 32.3 s; 3.5 s | 32.3 s; 3.2 s |
| One in twenty falls silent | 32.3 s; 3.5 s | 32.6 s; 4.0 s |

Five runs of the last event at 1,000 nodes took 32.2 to 34.0 s before, and 32.2 to 33.2 s after.

With descriptions, a new steward of 10,000 members is sent 1.1 MB where it was sent 70 kB, and its roster file is 2.1 MB where it was 250 kB. That file is still written whole for each batch of changes,
off the loop, in 30 ms where it took 10. Appending to it would make that constant too, and was not built.
