# What the quorums and the redesigns cost

After 0.3.0, the names, the calls, the directory of machines, kept copies, access and the small records were all rewritten at once. None of that was speed work. The question was whether it slowed the main job.

Three runs of each build, in turn, on a separate virtual machine of 32 AMD EPYC cores. The first row is `kettle-lab run scenarios/cold-60.toml`. The others are
`kettle-lab speed --work late,publish --size 4GiB` on tmpfs, where each run is the median of five. Times are in seconds, and the worst is bold.

| Work | 408d52db | 4355ba7f |
|---|---|---|
| 60 nodes take a cold release, on a floor of 20.48 | **21.27**, 21.02, 20.96 | **20.99**, 20.87, 20.98 |
| A late machine takes 4 GiB from three holders | **1.45**, 1.26, 0.99 | 0.92, 0.89, **0.94** |
| A publish of 4 GiB in a site of two | **2.73**, 2.07, 1.70 | **2.29**, 1.69, 1.71 |

The host was busy during the first two runs of 408d52db: its virtual cores waited for 222 and 137 s in all, against 2 to 83 s in the other four runs. So the table shows no gain. It shows that nothing became
measurably slower.

**The code grew.** The review that proposed these redesigns expected about 3,700 fewer lines. Only the names shrank, by about 1,060. Calls added about 690 and kept copies about 850; each entry says why.

**Standing goroutines.** The new owners each brought a worker or two, and a lone daemon had 50 at rest, where the trials allow 45. The limit exists to find leaks, and there was none. It was not raised:
four workers that only slept between brief chores became timers, and two that only waited for the end went. That leaves a margin of one.

**New waits.** Stopping over a third of a site's lasting machines now stops changes of names until they return or `kettle recover` runs. [The changelog](../CHANGELOG.md) lists every other.

**A conflict that remains.** To outlast the loss of any rack, no rack may have over a third of the register. So racks of 90, 89 and 1 machines, as from one mistyped label, give a register of three, and a power cut
after which one of those three stays off needs `kettle recover`. A register of 63 would outlast that power cut, and not the loss of a large rack. The rack was given priority.
