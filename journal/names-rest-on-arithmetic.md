# Names rest on arithmetic, and Raft goes

2027-01-10

This replaces [Raft in memory](names-on-raft.md) and [the first register](a-register-of-disks.md). [The reference](../docs/reference/voters.md) has the rule on one page.

## The problem

Up to five voters confirmed a change on two or three disks. After a restart, `doubt.go` looked at the machines that answered, and guessed which history had led there: wiped, copied, moved, given up.
Each search for faults found a history that it had missed. In 0.3.0 a confirmed tag could be denied and bound again in seven ways: by voters that had been given up, by wiped seeds beside one old disk,
by an empty disk at an old address, by snapshots in a site of over 64, and so on. The guesses also made a site of twelve wait for an operator if one machine stayed off after a power cut.

All seven have one cause. The disks that confirm a change and the disks that are heard afterwards did not have to overlap, so no rule about histories could be complete.

## Options

Only the last was built. The others were worked through on paper.

| Option | Verdict |
|---|---|
| One more guess for each history | That is how `doubt.go` grew. |
| Keep Raft's five voters for the order, and have the register save each entry and confirm each read | Sound, and it keeps a library. But safety would then rest wholly on the register. Five voters cannot confirm reads, since three of them may be in the sixth that stays off. Raft would only elect a leader, and would still need epochs for when most of its runs end. That is two layers of consensus, with their two kinds of membership change. |
| Run Raft on the whole register | The library counts majorities and trusts its disks. It has no place for W and R, for a voter that is not caught up, or for a disk that goes backwards. |
| Fence old voters with a lease | It makes "no" depend on clocks, which pauses break. |
| **The coordinator leads, and the register votes** | Chosen. |

The choice rests on two facts. The site already elects a coordinator, and nothing worked without one before either, since every request passed through it. And the table only grows, so there is no log to
repair: a new leader joins the tables, and needs only the one pending change. What is left is Paxos with one slot at a time, and flexible quorums. Its messages ride on the feed by which members already follow the coordinator.

The price is that the consensus is now Kettle's own code. That is why the model came first, and why the simulation runs the real code.

| | Before | After |
|---|---|---|
| `core/names`, without tests | 3,033 lines | 2,050 |
| All code that the change touches, without tests | | 1,060 lines fewer |
| Mechanisms | Raft, epochs, doubts, a register of records, marks of copied folders, goodbyes that hand over a vote, pauses that count as restarts, other sites' memory of this one | Terms, rounds, a register |

## The model

`quorum/model_test.go` visits every state of a small site with two leaders. A machine can restart, be wiped, be rolled back, move or be cloned, and any step can be delayed for ever. In each state it also checks what any third leader would find.
States that differ only in the numbers of machines count once. No history loses a confirmed change, or gives a read that misses one.

| Site | Faults | States | With one more fault |
|---|---|---|---|
| Three voters | 2 | 1,042,772 | 6,997,092 |
| Four | 1 | 289,125 | 6,673,509 |
| Five | 1 | 975,927 | 34,467,953 |
| Three that become two | 1 | 501,477 | 8,130,889 |
| One that becomes three | 1 | 2,589,585 | not run |
| Three, of which one is replaced | 0 | 1,017,592 | 51,638,511 |
| Two, of which both are replaced | 0 | 336,145 | 15,403,337 |
| Three, of which one moves or is cloned | 1 | 391,859 | 13,476,095 |

The last column is `-more-faults 1`, which is too slow for every test run. Eleven weaker rules each fail, and the test prints the shortest history for each: one voter fewer in any quorum, a restarted voter that counts as caught up,
an empty disk that counts, a change that needs only one of its two registers, and a clone that is caught up at any address. Three were not obvious:

- **A voter is caught up only after a round that began later than its promise.** Otherwise a deposed leader fills a wiped disk, and the two make a majority.
- **A takeover needs a second round, answered by the same daemons.** A voter can promise, lose its disk, and be caught up by the old leader before the next voter promises. The promises then never held at the same time.
- **A takeover starts again when it finds a later proposal.** I had written the daemon that way for convenience, and the model without it. With one fault added, the model found a history of 23 steps in which a promise
  from before a machine became a voter is counted. So the restart is part of the rule.

My first model kept everything that a leader had heard, and had not ended after 200 s. Forgetting what can have no more effect, and sorting equal machines, brought three voters to a million states.

## The simulation

The seeded simulation runs the real replica and table on 2 to 12 machines. It has crashes, power cuts, splits, firewalls, pauses, rival coordinators, slow and failing disks, drains, `give-up`, moves, wipes, lost tables, rollbacks and live clones.
Porcupine checks every history. A round must heal with no operator unless a disk was lost or cloned, and then `recover` must end the wait.
The last search ran 1,500 seeds without a failure: `go test ./internal/core/names -run Histories -seeds 1500`.

It passed at its first run, which proved little, so I broke the code on purpose:

| Fault put in | Histories of 140 that are not linearizable | Scenario tests that fail |
|---|---|---|
| Answer a read without a round | 15 | 2 |
| Count a proposal before it is saved | 6 | 0 |
| Confirm it with one voter fewer | 29 | 8 |
| Take any majority of restarted voters for enough | 4 | 2 |
| Drop the pending change at a takeover | 3 | 1 |
| Change the register without the old one's quorum | 1 | 1 |
| Answer before the asker's table has caught up | 33 | 0 |
| Decide two commands on one name in one proposal | 114 | 0 |
| Count empty disks | **0** | 1 |
| Take over with no second round | **0** | **0** |

Random faults never hit the window of the last row, so only the model shows that the rule needs it.

The first 1,000 seeds had three failures. In one, a machine that had moved took another absent voter's place, so that its disk had two places and counted once; the site then waited. Two were the simulation's own fault: it rolled back
the only disk of a register that drains had left with one.

## What a change costs

Simulated, with up to 2 ms for a message and up to 5 ms for a write, and one write in ten held up for as much as 200 ms. The median and the worst of 20 changes. A publish is two changes.

| Site | Voters | Time | Messages | Bytes | Writes |
|---|---|---|---|---|---|
| 3 | 3 | 7.7 ms, 11.0 ms | 14 | 3 kB | 6 |
| 180 | 63 | 8.6 ms, 11.2 ms | 613 | 133 kB | 242 |
| 1,000 | 63 | 8.8 ms, 9.6 ms | 2,254 | 511 kB | 1,062 |

The wait hardly grows, since it is for the fastest two thirds. The simulation does not charge the coordinator for its processor. A voter writes twice, once when the change is pending and once when it is confirmed, and the next change can queue behind the second write.
A read costs one round of 2N messages, which all reads at that time share.

Real daemons on one busy machine, with disks in memory, took a median of 0.03 s for a whole `kettle publish` of 1 kB in a site of 3 (at worst 0.04 s of 11), and 0.09 s in a site of 180 (0.11 s). That site had three racks.
It published with no operator after one rack was killed, and after a power cut that left 10 of its 63 voters off. Real disks and a real site of 1,000 have not been tried.

## When an absent voter leaves

Safety does not depend on this choice, but the size of the register decides how many old disks a site outlasts.

| Option | Result |
|---|---|
| Drop it at once if the register has four voters or fewer. Two, three and four all outlast one old disk, so that looked free. | Built first. Every reboot in a site of three then made a register of two, and three older tests showed two snapshots from that time hiding a tag. A publish also forgot that the absent machine was in another rack. |
| The same, but only once the membership has declared it dead | That cured the racks, and not the snapshots. |
| **Replace it at once if another machine can vote, and otherwise keep it for `--give-up-after`** | Chosen. One rule for every size. |

The register does not grow while a voter is absent. Otherwise each wiped machine would add a place beside its old one, and a site of five would lose its quorum at the third wipe.

## What is worse than before

- Stopping over a third of a site's lasting machines within `--give-up-after` stops changes, even if each says goodbye. 0.3.0 went on down to two, and paid for that with the seven faults.
- A site of two needs `recover` for a replaced disk. So does a site of three that has lost one machine and restarts another within `--give-up-after`, unless `give-up` came between.
- A copied data folder is no longer known for one. Backups of most voters can hide a tag while the rest are off, which the marks on folders used to catch unless the backup was a snapshot. The promise now covers a minority, however the copy was made.
- Uneven racks make a small register, since no rack may have over a third of it.
