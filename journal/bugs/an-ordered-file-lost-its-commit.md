# An ordered file lost the listing of its commit

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** A file in a subfolder of a repository was ordered by its identifier. After `rm` of the repository, it could not be pulled in an outage.

**Cause.** [Its new title](an-ordered-file-under-two-titles.md) replaced the identifier by which `rm` and `gc` spare listings.

**Fix.** The release also carries the identifier that was ordered, and both go by that. There is no cost.

**Test.** `TestAnOrderedFileOfARemovedRepositoryIsPulledInAnOutage`.
