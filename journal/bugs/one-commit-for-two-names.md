# One commit for two names

Found by: the independent review of 068da50.

2027-01-05

One file was published as `step-900.pt` under one tag and as `best.pt` under another. The endpoint listed the first name at a commit,
and then answered 404 for it. A tag's commit was the start of its identifier, and a file's identifier does not cover its name.

The commit of a single file is now the start of the identifier of a folder that has only that file. That costs one more field in a
binding. Tags that were published before keep their commits.

`TestOneFileUnderTwoNamesHasTwoCommits` shows it.
