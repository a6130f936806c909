# A pin keeps its listing

Found by: the independent review of 068da50.

**How it showed.** A pinned release's bytes stayed, and `ls` showed it as whole, but nobody could pull it. A flipped bit in
the catalog was enough. So was unpublishing a tag with the same files, or changing `hub` to another address.

**Cause.** The pin had only the files' keys. A pull needs the listing, which was in the catalog. That is a cache: it drops a
damaged record, forgets what `rm` names, and hides what another hub said.

**Fix.** The record of pins holds a copy of each pinned listing, and the catalog searches those copies beside its own
records, under any hub. Pins of older builds get their listings when the daemon starts.

Marking the catalog's record as not to be forgotten would have left it with one copy and no repair.

**Cost.** The record of pins grows by the size of the listings, and they stay in memory.

**Tests.** `TestAPinKeepsItsListing`, `TestThePinsOfOlderBuildsAreReadAndGetTheirListings`.
