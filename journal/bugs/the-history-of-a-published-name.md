# Two calls failed for a published name

Found by: an independent test of the clients.

2027-01-09

**How it showed.** `auth_check` and `list_repo_commits` got 403 for a name that could be downloaded.

**The cause.** The endpoint left both to the hub, which is never asked about such a name.

**The fix.** It answers them from the table of names. A revision's history is its tag, and then the earlier ones. A check for the right to write still gets 403, with the reason.

**Other places checked.** In `team/raw/refs`, the name was read as `team`, so its tags were refused too (`TestARepositoryMayBeNamedLikeAVerb`).

**The test.** `TestPythonChecksAccessToAPublishedNameAndListsItsCommits`.
