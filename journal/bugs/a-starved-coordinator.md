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

[A later rule](an-election-on-busy-cores.md) did better.

## Pauses of almost `--dead-after`

2027-01-09. A member dropped its session after any pause of two thirds of `--dead-after`, so a site with such pauses never leased. That margin is right for 10,000 members, which report every 10 s.
A member now adds up the pause, the time since its last heartbeat and its site's usual timeout, and keeps the session if that is under `--dead-after`. The interval may grow to 50 s,
since a peer refuses a heartbeat that asks for over a minute. With `--dead-after` at 15 s, the longest pauses that a site outlives went from 10 s to 13.

The check for [a starved minority](a-starved-minority.md) had relied on the old limit, and now compares with `--dead-after` itself. A coordinator that fails just after such pauses is replaced after 101 s at most.

`TestASiteWhosePausesAreAlmostDeadAfterGoesOn` shows it. `TestASiteWhosePausesPassDeadAfterGoesOn` is expected to fail: a machine cannot tell after such a pause whether its leases have gone to others.
