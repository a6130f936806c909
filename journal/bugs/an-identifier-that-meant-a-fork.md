# `unpin ID --all` unpinned a fork

Found by: a review of [an earlier fix](a-removal-that-missed-parts.md), and then shown on real daemons.

2027-01-09

**How it showed.** A machine had pinned and held part of a fork. `unpin`, `unhold` and `rm` of the original's identifier, with `--all`, ended all of that.
Worse, `rm --all` with the identifier of two files removed the whole release elsewhere, if one machine had pulled those two by that identifier.
An independent test of the core then lost an addition: `rm --all` of a file that had once been published ended that of a folder with only that file.

**Cause.** The command sent the identifier's bare commit too. Forks have the same commit, and so has the whole of which an identifier is a part.
A published file's commit is the start of its folder's identifier.

**Fix.** It sends `NAME@COMMIT`, or a hash of that if the name is private. A part's identifier gets no second name. If a machine cannot tell, because only a peer gave it the listing,
the hash covers the list of files too. A first attempt had only that last rule, and failed: a pull by identifier also saves the hub's list of the whole commit.

An independent test then showed that a part which was pulled before a rename passed for a fork's. So a hash of the hub's `_id` and the commit is sent too (`TestAnIdentifierMeansAPartUnderAFormerName`).
On a mirror with no `_id`, the two names stay two repositories.

**Other places checked.** `pin` sends no second name. A whole fork has the very same identifier, so that means both, with or without `--all`, and the output names both.

**Cost.** A machine of 0.2.0 does not understand the hash, and keeps its part of a private release, as it does among its own kind.

**Tests.** `TestAnIdentifierDoesNotMeanPartOfAFork`, `TestRemovingAFileThatWasPublishedLeavesTheAdditionOfItsFolderElsewhere` and `TestTheIdentifierOfAPartDoesNotRemoveTheWholeElsewhere`.
