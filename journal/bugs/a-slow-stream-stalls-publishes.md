# A slow stream stalled publishes

Found by: an independent test of the fix that made eviction spare streams.

2027-01-10

**How it showed.** A worker slowly streamed a cached model that nearly filled its holder. A publish that needed room on that holder exited 5 after 45 s, where b7b3db12 took 1 s, and an `add` exited 6. No message named the stream, and one blamed the holder's disk.

**Cause.** Streamed files count as traded, and `freeFromReaders` never overruled the readers of an origin's file. That suits a pull, which ends at its link's pace. A stream goes at its program's pace, and so has no end.

**Fix.** Room for files that no origin has (an import, or a keeper's copy) waits 20 s for streams, and then evicts what only streams use. A publish says meanwhile that other machines are reading.

| Option | Verdict |
|---|---|
| Only name the readers, and wait | Any user's slow program could then stop a trainer's checkpoints for good, to save cache that the hub can replace. |
| Overrule only if another machine has the file | The case that was found is a last copy. |
| Overrule streams for pulls too | A cold model that passes through a small store would be evicted under the streams that it was fetched for. |
| Overrule neighbours' pulls too | That has cost 1.85 copies from the origin; see [the slow reader](a-slow-reader-kept-the-next-steps-room.md). |

The 20 s end before a keeper's copy counts as stalled, so the advice to mend the disk no longer shows.

**Cost.** If that was the site's last copy, the stream fetches its remaining files from the origin. With no room for those it fails with code 6.

**Tests.** `TestOnlyIrreplaceableFilesTakeTheRoomOfAStream`. `TestAPublishGetsTheRoomOfAStreamedCache` replaces the expected failure, which was content with either the room or the reason, and asks for both.
