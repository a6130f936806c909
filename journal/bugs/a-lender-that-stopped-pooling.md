# A lender that stopped pooling

Found by: the independent review of 068da50.

**How it showed.** After `wan-rate` was removed, a site could not pull a file that it had once fetched for another.

**Cause.** Lent pieces count as paid until they are taken back or written off, and both happened only while the sites pooled their links.

**Fix.** Without pooling they are written off at once. Taking them back would cross a link that the operator has just closed.

**Cost.** Such a site fetches again what it lent.

**Test.** `TestALenderThatHasStoppedPoolingFetchesWhatItLent`.
