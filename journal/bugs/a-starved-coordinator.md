# A starved coordinator

Found by: a test that failed in CI or on starved cores.

**How it showed.** On a machine with twenty runnable threads for each core, `TestTwoThousandSmallFiles` got no file in a minute. The log said only that the
coordinator was waiting for the site's nodes to report. Under the race detector on a thirteenth of a core, it does that every time.

**Cause.** A coordinator that was paused for over 0.55 s must assume that it was replaced. It withdraws its drafts, and needs a few round trips before it
may lease again. If the next pause comes sooner, it never does. [Bounding a round of planning](many-small-releases.md) had removed one source
of such pauses, but not the cliff.

**Fix.** After two such pauses close together, the coordinator raises the interval of reports to the length of its pauses. All timeouts follow
the interval, at both ends, so those pauses stop being gaps. The same test then seals 1,400 files in its first minute.

**Cost.** A coordinator that fails within about twenty seconds of being starved is replaced later: after twice its longest pause, and at most 81 s, instead of 1.1 s.
The interval is at most 40 s, and two thirds of `--dead-after`. A member drops its session after a longer pause, since it may be dead. Constant pauses that are longer still stop a site for as long as they last.
At first the limits were 3 s and an eighth, and pauses of 4 s stopped a site for all of five minutes. That pull now takes 64 s.
They were then 10 s and a third, and pauses of half of `--dead-after` did the same: `TestASiteWhosePausesAreHalfOfDeadAfterGoesOn`.

**Tests.** `TestASiteThatIsStarvedOfProcessorTimeGoesOn` and `TestASiteThatIsBadlyStarvedGoesOn`.

## An election on too few cores

With 840 starved daemons that were killed in batches, the coordinator once changed 19,000 times. That can be had with 150 daemons on one core, of
which idling takes two fifths. A sixth of them were killed four times, under 300 pulls. On three cores every pull ended before the faults did.

On one, all members ask the same successor, which gets a 150th of the core for 150 handshakes. They time out and ask others, and up to 32 become
coordinators and probe the rest. The site opens 200 connections a second at 4 ms each, which is the whole core. It does converge, as the larger
coordinators absorb the smaller: 80 s after the last fault in one run, and not within 90 s in another. No byte was fetched twice.

Three brakes were tried on a node that finds itself starved: waiting for handshakes that have been accepted, giving its coordinator 5 s, and
two probes at a time. Together they kept the coordinators to six, but agreement still took 61 and 70 s. That did not seem worth slower takeovers, and
they were dropped. Cheaper handshakes would help more.

`TestASiteWhosePausesAreAlmostDeadAfterGoesOn` is expected to fail: with such pauses, a pull ends only when they do. A machine cannot tell after one whether its leases have gone to others. The storm
of handshakes itself has no test. The simulation charges no processor time, and real daemons show it only by racing the machine for minutes.
