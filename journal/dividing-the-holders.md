# Dividing the holders

When several releases compete for a few holders, the coordinator divides the scarce pieces among the holders, and each holder shares its port by bytes. A pause lasts for as long as the short release makes use of it.
Groups that want other shards now end within 1.03 to 1.13 floors from one to three holders, and a small release within about 2 s of its floor. **`unequal-demand` and groups from six holders still miss their targets.**

## The problem

With eight groups and three holders, the holders' ports were full throughout, and carried 1.2 to 1.5 copies.

- An asker counted the other holder as a copy, so it never let a holder choose the piece.
- A holder's record of unsent pieces was out of date if it had ever sent the file, as to the other holder.
- A port was shared by connections, so a group of one got least.

A small release had other troubles. A cold release neither paused nor was paused. A pause ended at a time that was too short for a mesh, and stopped no uploads.
A machine that stood in a neighbour's line for the large release could not ask that neighbour for the small one. And on full ports the listing alone took 1.3 s.

## The design

[The protocol](../docs/reference/protocol.md#sharing-a-link) has the rules. The reasons for them:

- **Parts are ranges of places, not files.** Holders with the same files then all serve every release, so nothing has to be packed, and a lone asker has several connections.
- **Equal shares, not a strict order.** A strict order leaves the longest release alone at the end, where its askers' ports are the limit. Only the releases that would be left so get more.
- **A release that can have a holder to itself gets one**, since only then can it follow a plan.
- **Slots, not pacing.** A pacer needs the port's rate to a few percent. The holder uses a rate only to open more slots (`swarm/headroom.go`).

## Results

Real daemons on five cores of a busy machine, with ports of 5 to 8 MB/s. "Before" is 86c6e55f. The builds ran in turn, and the new one changed a little between runs. Times are worst waits in seconds.

| Work | Floor | Before | After |
|---|---|---|---|
| Eight uneven groups, three holders (like `scenarios/groups-of-shards.toml`) | 12 | 14.5, 14.2, 15.3 | **12.8, 12.9, 13.0** |
| Twelve groups, six holders | 12 | 15.5, 16.0, 15.9 | 14.7, 15.0, 14.3; the last build 13.6, 14.6, 15.6, and 16.2 to 19.0 beside heavy tests |
| A small release, on the same machines and holder | 2 | 4.8, 4.3, 4.4 | **3.6, 3.7, 4.0** |
| The same, from the origin | 2 | 7.6, 7.7, 7.0 | **4.0, 3.7, 4.3** |
| For three of 23 machines; one run | 2 | 5.4 | **3.1** |
| A quarter of the large one's size; one run | 4 | 7.9 | **5.2** |
| `unequal-demand`, seeds 3 to 5: wait over floor | | 1.35, 1.30, 1.33 | 1.25, 1.29, 1.29 |

One run each of other groups gave 12.5 s for eight equal ones, 12.7 with overlapping shards, 12.7 with 320 small shards and 12.9 in racks, all on a floor of 12.
With a holder lost they took 13.9 on 13, and with one at a quarter of its rate 14.3 on 13.3. In the simulation, `racks-holder-some-files` went from 1.92 to 1.03.

**The cost.** The large release took 0 to 1.2 s longer, and 3.2 s longer where all its askers paused for three. The longest wait in `unequal-demand` is within a second of what it was.

## What each step gained

These are means of the worst wait over floor in twelve simulated seeds of `contested-four-releases`. Each step includes those above it, and differences under 0.03 are noise.

| Step | Ratio |
|---|---|
| Parts and clocks; a lot that is ahead gets a third of the slots; the longest release ends with room to spare | 1.40 |
| Fewer slots the further a lot is ahead | 1.37 |
| No room to spare for the longest | 1.33 |
| Two requests open to a holder; a lot waits for a machine's shorter release | 1.30 |
| The longest may overrun by 15% | 1.25 |

## What failed

- **Sending scarce pieces to the least busy askers** gave 1.33, as before (9adb7be8).
- **Eight slots at most** gave 14.2 to 15.1 s from six holders, against 13.6 to 15.6 (21a71f2e).
- **Keeping a core's worth of slots for a lot that is ahead** left a planned release a tenth of a fast port: 1.66 against 1.18.
- **The highest short mean as the port's rate.** Acknowledgements come in bursts after a loss, so a port of 3.0 MB/s showed 4.7, and never seemed full again. A release then took 34.5 s in place of 26.2. The simulation cannot show this.
- **Dividing anew twice a second** moved parts between holders, which then repeated what was on its way. A division now stays until another is 15% better. That gained little by itself.
- **My first baseline** ran beside builds, and made the old code look up to twice as slow as it is.

## What stands in the way

- **`unequal-demand` leaves almost nothing.** Its floors are equal shares of both ports, and ignore that the longest release cannot use two ports at the end. With no loss at all, some release is 1.5 s late.
  Askers that come up to a second later have shorter floors, and the last hops take about half a second. The simulation is 2.9 s over 1.05 floors, where the target is 2. The worst seeds are those in which a group of three depends on a member that is busy with another release.
- **Six holders send 1.1 to 1.2 copies.** Each part is then about twenty pieces. A holder that has sent its own parts repeats pieces, or takes over some that are on their way from another holder. Holders would have to hear of each other's grants.
- **A small release that all machines ask for** spends over a second on its listing, behind full queues, before the coordinator knows its size.
