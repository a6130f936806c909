# A part of a later version

Found by: a tester, on real daemons.

**How it showed.** A long job held one version of a branch. After a push, part of the new file was downloaded on another machine, and `wget -c` in the job finished it with the old one.

**The cause.** The fleet was asked only about versions from before the job's listing.

**The fix.** If the machine has never sent the job's version by that name, the download began elsewhere, and later versions count too.

**The cost.** Such a resume gets 409 once the branch has moved, even if its part is of the job's version. So does a job's own, if its first part was sent while the daemon was down, and a job's first request
for a file if that is for `bytes=N-`.

**The test.** `TestNoResumeJoinsALaterVersion`.

**What is left, and why.** Once the machine has sent the job's version, the request is the same as that of the job's own resume, or of a player that seeks. To refuse it would let any push stop a running job's reads.
`TestNoResumeJoinsALaterVersionWhereTheEarlierWasSent` shows it.
