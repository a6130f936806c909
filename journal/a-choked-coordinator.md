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
moved by less than 1.5% either way. The hang remains, and is in [limits.md](../docs/limits.md).
