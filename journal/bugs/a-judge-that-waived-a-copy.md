# A judge that waived a copy

Found by: an independent review of the checks.

**How it showed.** By reading. The trials' judge allowed a second repository its own copy of a private file whenever the call had met any fault, even for a caller who may read both.
The promises make no such exception.

**The fix.** `withholds` no longer asks about faults. It waives only what the table in the promises does.

**The test.** The trials themselves.
