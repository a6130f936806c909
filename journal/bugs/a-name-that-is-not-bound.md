# A name that the identifier does not bind

Found by: the independent review of 068da50.

**How it showed.** One user added another's weights again as `train.py`. When the first pulled them by their identifier, her
own `train.py` was replaced.

**Cause.** A file's identifier covers its bytes and not its name. The name came from the newest listing of those bytes, which
anyone can make.

**Fix.** Such a pull replaces nothing. If the name is taken by other content, it exits 7 and says so, also under
`--force-download`. A folder's identifier covers its paths, so that is delivered as before.

**Cost.** To repair a damaged copy of such a file, its owner must delete it first.

**Tests.** `TestAPullByAFilesIdentifierReplacesNothing`.
