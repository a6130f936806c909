# Each `add` read every listing

Found by: an independent test of b7b3db12.

**How it showed.** A tiny addition cost 10 ms of CPU at first, and 103 ms after 900 others.

**The cause.** There were three, of which the report had one: the search for the addition's own listing, the search for private sources of its files, and the summaries of all kept listings, which each change worked out again.

**The fix.** Both searches choose by the summaries that are in memory, and a kept listing is summarised once.

**Test.** `TestALookupByIdentifierOrPrivacyReadsNoOtherListing`.
