# An S3 list that went round

Found by: an independent test of the origins.

**How it showed.** A store that repeated its continuation token got 10,000 requests, and the error then said that the prefix was too large.

**Cause.** Only the number of pages was bounded.

**Fix.** The list ends at the first token that it has seen before, and says so.

**Other places checked.** A hub's tree has the same bound, and its error already gives the number of pages as the reason.

**Test.** `TestAListThatGoesRoundEndsAtOnce`.
