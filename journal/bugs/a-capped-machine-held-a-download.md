# A capped machine held its site's download

Found by: an independent test of rate limits.

2027-01-09

**How it showed.** A machine with a low `--download-rate` was the first to pull a URL with no ETag. Every other machine's pull went at that rate.

**Cause.** Such a file is one download, which its agent kept until the end.

**Fix.** Askers state their limits. A downloader says when it spends most of its time waiting for its own. The coordinator then has an asker with four times that limit, or none, begin again.
Limits alone would not do: with an origin that is slower than both, a handover would cost a copy and gain nothing.

**Other places checked.** Leases and audits are already taken from a slow member.

**Cost.** What the first machine had downloaded. The first version [passed the origin bound](a-handover-passed-the-origin-bound.md).

**Undone.** The handover [threw away the only download](a-handover-threw-away-a-download.md), and is gone. This bug is open again.

**Test.** `TestACappedMachineHoldsUpNoOtherOverAURLWithoutAnETag` is an expected failure.
