# The start of a release

## The problem

With 2,987 askers the listing took 0.4 to 1.3 s, and the first piece was reported a second later. The coordinator's own rack had 16 MB/s, on a link that dropped what exceeded that.

## Where the time went

**Part of that second was the measurement.** A daemon tells a pull of its progress every 500 ms, and the pull prints it every 250 ms. Machines whose links were already full "had no piece" until 1.0 s.
Use the link's counters for the start.

**A small site waits for no timer.** Six real daemons, with every message logged, and a hub that answers in 20 ms:

| Step | Ends at, ms |
|---|---:|
| The command has started, and the coordinator has its question | 49 |
| The listing is back from the hub | 110 |
| The files are wanted and open | 130 |
| The introductions and the plan have come | 145 |
| Links are open, and the first request is sent | 160 |
| The first piece is being passed on | 177 |

I had expected introductions to wait for ticks. They do not: each is the answer to a report. But the log showed six reports for a pull of five files, one for the wants and one for each file that had been opened.

**In a crowd the cost is the coordinator's messages.** In a simulation of 250 racks of twelve, with links that drop, reports took 0.38 s of the coordinator's 0.43 s of decisions, and had no hot spot.
The listing was two thirds of what the coordinator sent. A listing of under about 70 files is not [passed between members](../docs/reference/protocol.md), so it crossed that link 3,000 times.

## Two changes

**One report for a pull.** A member reports its wants once their files are open, or at the first input after 25 ms.

**A listing crosses a trunk once.** Both ends remember the last eight answers. A later one that differs only in its stamp is a `Repeat` of 25 bytes, and the leader makes it whole.

| Simulated: 3,000 ask within 0.1 s, for five files; one seed | Before | After | By which change |
|---|---:|---:|---|
| Reports in the first half second | 8,839 | 3,087 | Reports |
| Their bytes | 1,668 kB | 876 kB | Reports |
| Bytes of answers | 1,160 kB | 264 kB | Listings |
| Askers that have been introduced after 250 ms | 1,129 | all | Both |
| The coordinator's decisions in 1.5 s, by a profile | 0.43 s | 0.38 s | Both |
| The racks' links idle in the first 1.5 s | 0.86 s | 0.85 s | |

The simulation opens files in fewer batches than a daemon does, and its listings are smaller, so it understates both. Of the remaining answers, 525 went to members with links of their own to the coordinator.

| Real daemons, 13 files, three alternating runs | Before | After |
|---|---|---|
| 432 daemons: the coordinator's CPU seconds for the release | 2.15, 2.36, 2.06 | 1.38, 1.97, 1.69 |
| Its messages, MB sent | 2.33, 2.71, 2.67 | 2.06, 2.52, 2.26 |
| Their worst wait, s, on a host that was overloaded several times | 6.3, 13.3, 7.5 | 12.7, 13.8, 6.7 |
| 12 daemons (b7b3db12 before): a rack's link is half full at, s | 0.41, 0.40, 0.40 | 0.50, 0.40, 0.40 |
| Their worst wait, s, on a floor of 3.15 | 4.03, 4.20, 4.06 | 4.08, 3.92, 3.83 |

The waits of the 432 measure the host. Most of that site had no leader, since groups begin at 256 members. A site of half old and half new daemons finished, with every byte right.

Reports that wait could have slowed a pull of many small files. With 3,000 files and 16 daemons on three cores, the worst waits were 11.3, 12.2 and 13.2 s before and 12.3, 12.5 and 12.4 s after, from the hub.
From another site they were 15.0, 15.1 and 14.5 s before, and 13.7, 14.6 and 14.5 s after.

**So the coordinator does less, but no run shows a link that fills sooner.** Once everyone has been introduced, the first pieces must still spread from one holder to 250 racks. In the simulation the links are
at a third of their rate after 0.5 s, and at 60% after a second. That ramp belongs to the mesh, and is what stands in the way.

## During the release

After the first second, the simulated coordinator of 3,000 took in 0.3 to 0.4 MB/s and sent 0.1, which is 2.5% of its rack's link. That was with a plan whose members complained, and it is less in the mesh. I changed nothing.

## Considered, and not built

- **Compressing bundles.** It would shrink reports too. But a bundle had three items on average, so it would gain only once the link was already behind.
- **Two lookups at once.** A listing from a hub on plain HTTP must be seconded, which takes a second lookup after the first. That is 60 ms here, and nothing with HTTPS.
- **A smaller command.** Its packages' initialisation takes about 5 ms of the 49.

## A fault test that flipped

The new schedule failed `TestARackGoesOnWithoutAllItsGateways`. The cause was [an older bug](bugs/sound-gateways-declare-a-hoard.md).
