# Pulls that only keep a listing

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester found it on a real daemon. One user resolved a repository of 20,000 files on connection after connection,
read each answer and asked for nothing. The daemon grew past 1.2 GB, far below that user's limit of connections.

**The cause.** Each pull kept its own copy of the listing, and only listings that were being sent counted toward
[the user's share](a-users-share.md).

**The fix.** One user's pulls share equal lists of files. The different ones may take 512 MiB, and a further pull is refused with the reason.

**The cost.** One user cannot pull, at once and on one machine, different repositories of over about two million files in all.

**The test.** `TestAUsersIdlePullsHaveAShareOfMemory`.
