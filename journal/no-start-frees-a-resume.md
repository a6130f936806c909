# No start frees a resume

2027-01-10

[The rule for resumes](resumes-by-one-rule.md) refused a bare range by a branch until the machine had sent the new version's start. On a shared machine that is minutes: a second user
downloads the new version, and the first user's `curl -C -` then exits 0 with half of each. The known issue said "no known fix", since that request looks just like the second user's own resume.

It does look the same, so both must be refused.

| Design | A stale `curl -C -` | Who is refused needlessly |
|---|---|---|
| Until anybody's start | Joins after that start | Almost nobody |
| Until that caller's start, by user or address | Joins if one user has two downloads, and behind any proxy | Almost nobody |
| Every bare range, for a week | Refused | `HfFileSystem`, and every reader of Parquet, for a week after each push |
| **Every open-ended bare range, for a week** | Refused | An honest `wget -c` of the new version, which is given the commit's address |

`wget`, `curl` and home-made resumers ask for "the rest", while libraries that seek ask for closed ranges, so the form of the range divides them without any fingerprint. `hf_hub_download` resumes at the commit's address, and is not affected.
`HfFileSystem`'s streaming mode asks the branch for the rest after a broken read. That is a careless resume too, and now fails in that week.

The ledger gained one date, which says when a name went on to its version. The week runs from then, and not from the old version's last use: a part may be six days old at the push.

A job that holds an older commit was exempt, since the rule only looked for older versions. But a part that came from the daemon and is resumed in the job joins just the same. The new rule refuses in both directions.

A downloader that joins closed ranges after somebody else's start still gets what the hub would give it.
