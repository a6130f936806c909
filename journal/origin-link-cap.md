# The lab's origin link keeps to a schedule, not to the clock

4 January 2027

The target for a cold release is 1.02 times the floor, and the floor is the size over the cap of the
stand-in hub. So the cap must be right to a small part of 2%, on a machine that also runs up to 1,000
nodes. A slow cap makes Kettle look worse than it is. A cap that saves up idle time hides exactly the
gaps between leases that we want to see.

A token bucket has one knob, its burst, and cannot tell two delays apart: the hub waking late, and the
caller not asking. The hub therefore books each chunk on the schedule of an ideal link. Time that a
caller makes it wait is lost after 4 ms. Time that the hub itself oversleeps is made up, to at most
250 ms. A response never books before its own start, so no download can beat the floor.

`BenchmarkCap` downloads 20 s worth over loopback. The table shows how much longer that took. *Busy*
means that eight such benchmarks and eight spinning processes shared two cores. The last column is the
same code with `maxLag` set to zero, so that it makes up nothing beyond the 4 ms. Each figure is one run.

| Cap, callers | Spare cores | Busy | Busy, no catching up |
|---|---|---|---|
| 1.5 MiB/s, 1 | 0.007% | 0.029% | 5.4% |
| 1.5 MiB/s, 8 | 0.011% | 0.012% | 0.034% |
| 25 MiB/s, 1 | 0.006% | 0.14% | 12.1% |
| 25 MiB/s, 8 | 0.013% | 0.010% | 0.007% |
| 250 MiB/s, 1 | 0.033% | not run | not run |
| 250 MiB/s, 8 | 0.023% | not run | not run |

With eight callers it makes no difference, because their bookings queue far enough ahead to cover a late
wake-up. With one it decides the result, and it would have rewarded Kettle for using more fetchers than
a real link needs.

Content is an AES-CTR key stream, which can be entered at any offset: 6.9 GB/s on one core, and no disk.
