# The daemon runs on as few cores as it needs

2027-01-04

## The problem

The same cold release cost 5.8 CPU seconds a GiB with `GOMAXPROCS=1`, 6.5 with 2, and 8.7 with 32. Machines that hold
models have many cores, so the worst figure is the one that users would get. Go wakes a spare thread whenever a
goroutine becomes runnable, and a message passes through three goroutines.

## The options

- **A fixed small number.** One link is served by one core at each end. A single link took 10 s over 4 GiB where four
  took 3.4 s, so a fast transfer needs the cores.
- **Handle messages on the reader's goroutine, under a lock.** This saves one of the three wake-ups, and gives up the
  single owner of the node's state. Not built.
- **Follow the load.** Start at one core, take four times as many when half are busy, and halve after two calm seconds.

With the third, 32 available cores cost 5.9, and the 4 GiB transfer took 3.6 s against 3.4 to 4.0 before. On an
overloaded machine use looks low however much work waits, so a long run queue also adds cores.

## The surprise

With that done, a profile of 1,000 nodes had a fifth of all CPU time in `runtime.sysmon`. The runtime's monitor goes to
sleep when a process is idle, and on waking polls every 20 µs for a while; a node that wakes thirty times a second
keeps it in that phase. A millisecond of timer slack on the daemon's threads turns those polls into one. The cold
release went to 4.5 s/GiB. Setting the slack of a thread that already exists needs `CAP_SYS_NICE`, which the lab's
nodes have when it runs as root, and the packaged service has not.

I first left the slack on throughout, and did not check what it cost elsewhere. It made the 4 GiB transfer a third
slower (5.0 and 6.3 s against 3.5 and 4.1), most likely because a thread that steals work first sleeps for 3 µs. The
slack now applies only while the daemon is on one core. That also ruled out setting it once from the service's unit.

I had expected the cost to be in copies and TLS. They matter on one fast link, and hardly here.

## Without privilege

So the benchmarks, run as root, had a saving that users did not: without the slack, 60 nodes took 7.43 and 7.08 s/GiB
over a short release, against 6.51 with it. A quarter of a millisecond gave 6.76.

A thread may always set its own slack, and `syscall.AllThreadsSyscall` has each do so. But it stops the world until the
last has answered, and one may be inside an `fsync`. It is safe only at the start, which means one slack for good.

That had cost a third on a fast link, most likely because of [one lock](one-fast-link.md), whose next holder
waited to be stolen. With that mended, 2 GiB took 1.47 and 1.57 s with the slack and 1.45 without. The daemon now sets it
once. I checked that all its threads have it when it runs with no capabilities. A build with cgo cannot do this; releases
are built without.
