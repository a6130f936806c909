# Who may use the origin

2027-01-08

## The problem

Only a majority could drop the dead or give newcomers votes. So a site that lost half of its machines waited for ever, even once all had been replaced. With 60 real
daemons, no pull ended after a loss of 50, 70 or 90% with the coordinator, nor after growing from 3 to 200 and back. The only way out without an operator, a finite `--split-wait`,
cost 30 copies when a firewall isolated 30 machines. One paused holder, or one port with the wrong MTU, stopped healthy machines for good as well.

No timeout tells death from a cut. If any g machines of N may go on alone, a cut can cost N/g copies. So the design is a choice of g, and of how long to wait.

## What was built

[protocol.md](../docs/reference/protocol.md#who-may-use-the-origin) has the rules. A group that qualifies does what `give-up` does: it drops the missing, and is a site with a majority.
So nothing after that point is new, and two such sites merge by the code that has always merged coordinators.

| Part | What it gains by itself |
|---|---|
| Newcomers count | `mass_loss.py`, 60 daemons, floor 8 s: 70% lost in mid-release, from never to 20.3 s and 1.16 copies; 59 lost, 21.9 s; 90% with resets, 18.1 s. |
| Most seeds, or a third | 3 → 200 → 3 unmarked, with `--give-up-after 30s`: from never to 27.8 s. |
| `--spot` | The same with 197 marked: 1.1 s. |
| Waits run from the last coordinator's last heartbeat | `spot-fleet` from 45.4 s to 44.6 s, against a limit of 45. The rest is the wait for the seventh replacement, at 23.5 s. |
| A holder that supplies nothing is dead after `--give-up-after` | A paused sole holder: from never to 35 s for the whole case, with a setting of 30 s. |
| An unproven fetcher gets no more than the slack | The bad port of three took 40 pieces of 160 in five runs of five. Before, the healthy two still lacked 9 MiB of 40 with the slack spent. |
| Machines that kept nothing are forgotten | An unknown identifier after churn: from 121 s to under 1 s. |

Thirty machines behind a firewall still take no byte, whether it drops or rejects, and for four times `--give-up-after`.

## Losing 90%

Real daemons on eight cores of a busy machine, one run each. Nine in ten fall silent in mid-release, and are replaced. The floor is 16 s. With `--spot` the three seeds stay; without, one does, and the coordinator goes.

| Daemons | Release | Survivors' worst wait | With `--spot` | Copies | With `--spot` |
|---|---|---|---|---|---|
| 50 | 48 MiB, in two files | 29.3 s | 19.1 s | 1.10 | 1.10 |
| 500 | 4 MiB, in two files | 41.5 s | **78.0 s** | 1.19 | 1.25 |

The 78 s was not expected. Each file has a slack of two pieces, and all of it was spent, so the site seems to have waited `--dead-after` for the rest: to a majority, a silent machine is alive for a minute. A group that goes on by itself
drops the missing sooner. Treating silent spot machines likewise would let a short cut cost a copy, so it was left.

With 1,000 daemons on 32 idle cores and a floor of 8 s, commit 525308ee took 36 s and 1.25 copies unmarked, and 70 s and 1.22 copies with `--spot`. Each is one run.

`restless-site` kept its bound, at 1.035 copies. On eight cores it missed its time limit of 52 s both before and after, with 60.6 and 61.8 s. A third run, with no idle core, took 85.7 s.

## Choices, and wrong guesses

- **Machines that come back are not newcomers.** Three of five can say goodbye, and restart behind a cut. They are over half of the size, so the plain rule would
  let them go on after 10 s, and a short cut would cost a copy although no machine was replaced. They wait as long as a majority would: the grace for machines that refuse, and `--dead-after` for silent ones.
- **A healing cut looks like a qualifying group.** As 30 isolated machines meet, the first ten are a third, and the rest have been missing for long. So the group waits until no old
  member has returned for a few seconds. New machines do not restart that wait, or a site that is being refilled would never go on. A further hold of 0.6 s after the group had become large enough was tried, and removed: it guarded
  less than the first rule, and every recovery paid for it.
- **Seeds are those of the coordinator that had the majority.** If each machine went by its own `--join`, each could be its own only seed.
- **The hour is each node's own.** Passing the largest size on would keep it alive for ever in a site whose coordinators change. The price: a machine that joined after a group went on never heard the old size.
- **Spot machines first counted toward the size while they voted.** The simulation found that at once: a spot seed votes for a second at the first boot, and the site was then too large for an hour. The size now has lasting voters only.
- **Only the last 16 dead were probed**, and after a long split with churn all of them may really be dead. Now 256 take turns.
- **The allowance first left out lone askers.** The first of three simultaneous pulls is alone for some milliseconds, in which a fast origin can send half of a file. That is the likely cause of one run that still failed. It now applies for a file's first 250 ms.
- **A secession first lasted until `give-up`.** A site that has seceded starts no table of names, and an upgrade to a new protocol, made machine by machine, secedes on the way. So names then waited for ever. It now ends once most of the former machines are present.
- **Replacements can come before the loss is noticed.** They got votes, and so both ceased to be newcomers and made the site larger. A vote now counts for neither until it is confirmed.
- **Row 4 still only waives.** A finite `--split-wait` could use the same code, but each of 600 isolated machines would then speak for a site, and could call the hub down.

The checker in `lab/sim/sides.go` counts each side's machines itself, and fails a lease that comes too early as well as a side that has not gone on.

## Ten thousand members

Votes are running counts, so a join, a report or a departure checks the quorum in constant time. Above 64 members, the rest of a review is made once a tick for all changes together, and the absent are sorted once a tick and not
for each probe that ends. A spot machine's join changes no vote, so it adds nothing to the list of unconfirmed changes.

The rules need only sums: lasting machines, newcomers, seeds and machines present, whether one was a member, and the largest size. Each machine brings its own `Tenure`, and none depends on the roster. So a rack's leader can report
a `group` for its rack, and the coordinator adds those up. Dropping the missing becomes dropping the racks that are missing. What is still in proportion to the site, and belongs with that work:

1. Every member is sent each change of the line, and rewrites it whole. With leaders, a member needs only its rack, the leaders, and the head of the line.
2. The unconfirmed changes are sent whole. Promote a tick's newcomers as one change, and send changes by cursor, as the line is.
3. `quorumHeardLately` and `Coverage.Awaited` count the roster for each plan. Both can be sums of the leaders' reports.
