# A starved coordinator

**How it showed.** On a machine with twenty runnable threads for each core, `TestTwoThousandSmallFiles` got no file in a minute. The log said only that the
coordinator was waiting for the site's nodes to report. Under the race detector on a thirteenth of a core, it does that every time.

**Cause.** A coordinator that was paused for over 0.55 s must assume that it was replaced. It withdraws its drafts, and needs a few round trips before it
may lease again. If the next pause comes sooner, it never does. [Bounding a round of planning](many-small-releases.md) had removed one source
of such pauses, but not the cliff.

**Fix.** After two such pauses close together, the coordinator raises the interval of reports to the length of its pauses. All timeouts follow
the interval, at both ends, so those pauses stop being gaps. The same test then seals 1,400 files in its first minute.

**Cost.** A coordinator that fails within about ten seconds of being starved is replaced later: after up to 6.6 s instead of 1.1 s.
The interval is at most 3 s, and an eighth of `--dead-after`, so constant pauses of over 3.3 s still stop a site for as long as they last.

**Test.** `TestASiteThatIsStarvedOfProcessorTimeGoesOn`.
