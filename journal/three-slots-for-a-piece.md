# Three slots for a piece

2027-01-08

## The problem

Six racks of twelve took 1.62 to 1.83 times their floor from one holder, with 96 pieces. In the simulation's last 0.7 s, nearly all uplinks stood idle.

## Tuning found nothing

Simulated means of four seeds, as the worst wait over the floor. Differences under 0.02 are noise, and under 0.04 with racks.

| | One holder, 100 askers | Racks | Subnets that are no racks | Unequal demand |
|---|---|---|---|---|
| Before | 1.246 | 1.476 | 1.264 | 1.268 |
| Whoever lacks most goes first | 1.371 | 1.508 | 1.272 | 1.323 |
| Whoever lacks least | 1.404 | 1.696 | 1.324 | 1.407 |
| The wait, weighted by what it could take | 1.261 | 1.466 | 1.257 | 1.281 |
| At least four slots; eight | 1.275; 1.254 | 1.494; 1.507 | 1.254; 1.295 | 1.268; 1.267 |
| The holder has three; ten | 1.420; 1.260 | 1.652; 1.543 | 1.415; 1.310 | 1.324; 1.268 |
| At most five suppliers | 1.253 | 1.517 | 1.244 | 1.273 |
| News ten times as often | 1.248 | 1.510 | 1.241 | 1.273 |
| Half as many neighbours again | 1.243 | 1.519 | 1.256 | 1.273 |

## What a trace showed

The last piece entered a rack, and went to six mates at once. All had it after six pieces' time, and one of them then sent it to the other five at once. Slots hide gaps only if they carry different pieces.

| Slots that one piece may have (six or eight seeds) | One holder | Racks | Subnets | Unequal demand |
|---|---|---|---|---|
| All | 1.251 | 1.497 | 1.260 | 1.273 |
| Four | 1.248 | 1.459 | 1.243 | 1.270 |
| **Three** | 1.255 | 1.425 | 1.230 | 1.269 |
| Two | 1.278 | 1.412 | 1.277 | 1.270 |
| Two, for a neighbour's last 16 pieces | 1.249 | 1.436 | 1.238 | 1.275 |

On real daemons, alternating on eight busy cores, racks went from 1.83, 1.67 and 1.78 to 1.63, 1.71 and 1.64.

On top of such a limit, three more ideas gained at most 0.01: asking for a neighbour's newest piece, counting a cancelled piece as unsent, and turning away the few repeats that a holder sends between two files.
**Nothing helped the lone holder or unequal demand.**
