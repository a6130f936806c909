# A job's list of branches

Found by: the independent review of 068da50.

**How it showed.** A job held an old commit. Its client, like llama.cpp, asked for the repository's `refs`, took the commit
of `main` from the answer, and read that commit's files.

**Cause.** The job's endpoint pinned only the requests that name a revision. `refs` names none, so it was relayed.

**Fix.** The job's endpoint puts the held commits into the hub's list, and answers alone if the hub fails or the client is
llama.cpp. The history of a held name, `commits/REV`, is asked for by the held commit too. A held name also
counts in the full form that the list gives, such as `refs/heads/main`.

**Tests.** `TestAJobsRefsNameTheCommitThatItHolds`.
