# Where the time goes

## The question, before any machine was borrowed

The target has 3,000 machines that pull at once, on links of gigabits. One host of 32 cores moves about 6 GB/s in all, which is 2 MB/s for each of 3,000 daemons.
The simulation has no kernel, no scheduler and no real TCP. So neither can say:

1. Does a warm broadcast hold at gigabits for each machine, for a long release and for a short one?
2. When 3,000 real daemons in racks ask at once, do they compute, send or wait, and who is last?
3. What does a silent fault at the peak cost there?

The smallest cluster that can answer has 250 machines of four cores. With one daemon each, it answers the first question.
With twelve each, a machine stands for a rack and its capped link for the rack's uplink, which gives 2,988 daemons for the other two.
