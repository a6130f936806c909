# Half of an upload

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A pull that began after the last of four shards had been uploaded to S3 exited 0 with two of them.

**The cause.** It was given an answer that the site had kept for a few seconds, or joined another machine's long lookup. At a hub
that gives an older commit, which is whole. A folder in a bucket has no commits, so an earlier look can see half of a checkpoint.

**The fix.** Answers carry [their age](the-age-of-an-answer.md). A pull from S3 takes only one for which the store was asked after
the pull began, and otherwise asks again. Those who ask during one lookup share the next. The same holds for the answer that
nobody knows an identifier, which could be older than an `add`. Renewals of access still take an answer of up to 5 s.

**The cost.** A late caller waits for up to two lookups, and while callers keep arriving the site lists the folder without a pause.

**The test.** `TestAPullThatFollowsAnUploadGetsAllOfIt`.
