# An order for one file of several lost its identifier

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** After `keep ID --include ONE` and the end of the addition, `keep` said that the order was met, and the site denied the identifier.

**Cause.** [The new title of a lone file](an-ordered-file-under-two-titles.md) was given to any copy with one file, so nothing kept the release's listing. And no order for part of a release had that listing in its own record.

**Fix.** The title changes only if the identifier is the file's. An order for part of an identifier records the whole list, at the cost of a longer record.

**Test.** `TestAnOrderForOneFileOfSeveralKeepsItsIdentifier`.
