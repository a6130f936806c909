# The lab's links, floors and sweep

The lab had called every release healthy while Kettle starved on unequal machines. Its links had one rate for both
directions, and its floor knew nothing of uplinks, so it could not have shown either collapse.

## Links

**Before:** `tbf` at the wire rate, with a burst of at least 96 KiB so that offloaded packets passed whole, and a queue
of at least 192 KiB. Each rate was then measured for 1.2 s. That suits fast links. At 8 KB/s the burst is twelve seconds
of traffic, and the measurement sees nothing else. On a busy machine it also comes out low, which flatters the nodes.

**Now:** the shaper is set to carry the rate in payload, with a burst of 10 ms, and nothing is measured. TCP carried
1.000 to 1.001 of the stated rate on five kinds of path. Bare acknowledgements bypass the queue. They are about 2% of a
download, so an uplink of 1% would otherwise halve it, and the floor would be wrong.

The change moves old results a little. One run each of the same Kettle (4c99ebf), on a shared machine:

| | Old links | New links |
|---|---|---|
| `warm-200` | 1.20 | 1.215, with the host 91% busy |
| `even-links` | 1.14 | 1.108 |

So a claimed gain on these rows needs a baseline from the same lab.

Single frames are costly: 25 to 40 s of CPU for each GiB on links of 1 to 3 MiB/s, against 7.5 s at 16 MiB/s. I had
guessed 15, and the first sweep that I sized on that guess kept the machine 90% busy. A larger MTU would be cheaper, but
one jumbo frame takes a second on the thinnest links. The sweep instead gives 1,000 nodes a floor of 48 s.

A link between sites with delay runs through TUN devices, since the kernel may lack `netem`. At 15 MiB/s and 120 ms, one
CUBIC connection carried 1.000 of the rate over 5 s. One BBR connection carried 0.79, and I did not find out why.

## A floor for overlapping releases

| Option | Trouble |
|---|---|
| Each release has the links to itself | Not all can reach it together. `busy-week` scored 3.1, and that said nothing. |
| The end of the origin link's busy period | A small release that waits behind a large one scores 1.0, and that is the failure to be found. |
| Equal shares for the releases that are waiting | It is not a lower bound for any one pull, so ratios under 1 occur. |

I took equal shares, starting from what the site really lacked at each request; only that one was built. 4c99ebf then
scores 0.84 at the median of `busy-week` and 3.06 at worst, for a pull that waited 7.0 s where its share needed 2.3.
The next worst are late joiners with floors of a quarter of a second, for whom starting a process counts.

## Waits that promise 3 forces

From outside, nobody can see which pieces a silent node alone holds. Excusing every wait during a silence would excuse
the stalls that the lab is for. So it excuses only two cases that it can see, which [lab.md](../docs/reference/lab.md) lists, and
errs against Kettle otherwise.

## A frozen disk

My first scenario froze the user's folder along with the node's data, and cost the other nodes nothing: presumably the
pull blocked before the daemon heard of it. With only the data frozen, and that node asking half a second before the
others, none of seven other nodes finished in 330 s. The disk must also be thawed before the lab pauses its nodes at the
end of a run, because a process that is blocked in a write never stops.
