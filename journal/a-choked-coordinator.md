# A coordinator on a choked link

2027-01-04

`throttle-fetcher` hung in 7 of 320 runs, and each time the victim also coordinated. I aimed the throttle at the coordinator of
five real nodes, with 2 MiB/s for each hub connection. At 128 KiB/s it hung more often than at 64. The logs show two shapes. Beats
trickle through, so two members stay, and the other two elect and yield for ever. Or a successor takes over without the latest
accounts, and must hear from the old coordinator, whose handshakes take longer than anyone waits for them.

I built a cure for the first: a coordinator whose majority lapses twice in ten seconds resigns, and stands aside (`897af84`), with
more patience for its own handshakes (`182a35e`). It resigned when it should. But the first shape then turned into the second.
My reading is that between the two lapses it opens a term of which no successor gets full accounts. The runs were side by side, on a
heavily loaded machine, and the second row also has the change below:

| A pull of 4 s | Unfinished at 15 s | Over 25 s, in other runs | Unfinished at 40 s, in those | Median |
|---|---|---|---|---|
| As it was | 9 of 200 | 11 of 236 | 5 of 236 | 4.29 s |
| Standing aside | 14 of 200 | 5 of 240 | 2 of 240 | 3.93 s |

Four more runs of the first row ended without a result. That is a few long waits traded for more middling ones, within the noise,
at the price of a new way to lose a coordinator. I removed it in `d3ca090`. Resigning at the first lapse might work, and was not
tried: it would change what every clean cut costs.

What stays is that the coordinator does not fetch where two others can. I first guessed that this alone was the cure. It is not: a
throttle aimed at the coordinator still hung 1 run of 72. It does keep one slow link from taking the accounts and the newest pieces
together. `throttle-fetcher` then finished in 160 runs of 160, the slowest in 6.3 s, and simulated healthy sites of 3 to 8 nodes
moved by less than 1.5% either way. The hang remained.

## Clearing the link

All of that tried to get the office off the bad link. But 128 KiB/s carries the reports of a small site many times over. What fills
it is pieces that the coordinator itself has asked for, and it can stop asking. I ran `scenarios/audit/choked-coordinator.toml`
12 to 16 at a time on a loaded machine, one design after another:

| A pull of 4 s | Runs | Over 15 s | Unfinished at 40 s | Over 6 s |
|---|---|---|---|---|
| As it was | 160 | 24 | not counted | 38 |
| It never leases to itself | 200 | 21 | 8 | 35 |
| A majority does not yield on a straggler's word | 200 | 28 | 13 | 30 |
| It pauses its download when it stops hearing a majority | 200 | 15 | 0 | 24 |
| That, and it never leases to itself | 200 | 0 | 0 | 33 |
| That, but only while paused or behind | 200 | 1 | 0 | 22 |
| The same, ending the pause early when nothing is leased | 200 | 2 | 0 | 37 |
| And when it does not help | 200 | 0 | 0 | 28 |
| And it takes no leases for 32 s after going deaf (kept) | 200 | 0 | 0 | 21 |

The second and third rows were my wrong guesses, each a few lines that were never committed. The logs bore both out. A choked coordinator
sees everyone else as late, so it gave the leases to itself. And a successor with three of five members gave way, on the word of a
straggler that still counted five for the old one. But curing either left the link full. The first matters once the pause has emptied it.

Never leasing to itself is the simplest and did best, but it would shut out a coordinator that is the only node with a way to the
hub, or the only fast one. The pause closes links rather than cancel requests, since what TCP has already taken would need
seconds to arrive. It doubles each time that the trouble returns, so a long download stalls the site only a few times.

The price is a false alarm. A coordinator that loses its majority for another reason, a split or a want of CPU, delays its own pull
by at least two seconds. I had thought that this was all. The independent check cut a coordinator off for 0.7 s in every four
(`scenarios/audit/deaf-coordinator.toml`), the pause doubled and doubled, and a wait of 54 to 59 s became 60 to 73. Now going deaf during a
pause shows that the download was not to blame, and ends pausing for a while; a pause doubles only after a prompt relapse, and up to 32 s. Three runs
then took 55 to 56 s, beside 54 to 56 without any pause. The first few seconds of a choke are still lost to everyone.

The last row came from separate machines. There a coordinator capped at 4 Mbit/s stalled its site of six for 39 s, until the cap was lifted.
Between pauses, and with few members in hearing, it still leased to itself, and the hub kept its link full. I could not make that happen on one machine.
In my nearest try, six nodes and two releases, the stricter rule even cost a little: 20 to 27 s over 54 runs, against 20 to 23.

The check then choked twelve more coordinators on separate machines, with that rule in place, and the long stall did not return. The eight at
1 Mbit/s were replaced within ten seconds. The four at 4 Mbit/s stayed in office, and their sites' origin links faltered again and again,
for 5, 8, 11 and 16 s in all out of 70. Four runs do not rule out a stall that was seen once. In one of them (`d33c392`), a coordinator
at 1 Mbit/s leased itself a small release just before it was replaced, and the others waited up to 38 s for pieces that only it could give.

A later reading found a side effect of that rule. Imports went to the release with the fewest running, and stopped if no member could take
the next. A file that only the strained coordinator wanted never had one running, so it was always next. In a test of the table alone, with
the hub down, none of the other members' 400 pieces crossed in 30 s. Such a file is now passed over, as it already was for the origin.
