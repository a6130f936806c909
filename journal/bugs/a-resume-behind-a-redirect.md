# A resume behind a redirect

Found by: a tester of the clients, on real daemons.

**How it showed.** `aria2c -c`, `axel` and `wget -c --content-disposition` were interrupted, the branch moved, and the same command exited 0 with parts of both versions.

**The cause.** They ask for the branch with no range, and send their ranges to the commit that it leads to. Nothing that named a commit was judged.

**The fix.** The redirect's query names the branch, and says whether the machine had sent another version by then. If it had, or the fleet knows an earlier one, a range there is judged
as the end of the file would be. To refuse them all would break new downloads in several parts, so each redirect has a pass, and ranges that follow each other from the first byte
under one pass are sent. `huggingface_hub` names its parts after their ETag, and gets no query.

`axel` repeats a refused range for ever. It was at first told that a changed file has no ranges, so that it started over. That was undone: a tester found that it then takes a broken
connection for the end, and exits 0 with a short file. A new download by `aria2c -x16` failed if some of
its connections were let through and others not, so all its ranges count as resumes, and its first connection brings the whole file.

**The cost.** `aria2c` and `lftp` use one connection for a file that has changed. A new download by those or `axel`, or by `wget` with a query or `--content-disposition`, cannot then go on
after a break (now [mostly cured](a-new-download-that-could-not-go-on.md)). The bytes sent under its pass would be no proof, since a client that only probes is sent megabytes that it never reads. A range that is refused first waits two seconds for those before it. An unknown client that
keeps its parts by ETag is refused a resume there, as it is by the branch. A resumed download whose first part had not got one byte passes for a new one, as far as its ranges join up.

A tester of this fix found that a new `wget` could no longer go on after a break, if any machine knew an earlier version. A GET with no range now gets no query, unless it is a download
manager's, or an unknown client's on a machine that has sent another version. Nor does the `bytes=0-0` with which the JavaScript client opens a file (`TestANewDownloadMayGoOnWhereItWasSent`).

With `--trust-server-names` and a query in its address, `wget` does resume after such a GET, as the same tester found, so there it counts as an unknown client.

**What is left.** A client that lacks just its first parts sends the very requests with which a new download begins, and never says that it has stopped. To refuse those would refuse every new
download in parts for a week. `TestNoDownloadInPartsJoinsItsFirstToOlderOnes` shows it.

A request that passes for a new download gets no query, so a resume after it is not judged. To judge those was the first form of this fix, and it refused `wget`'s own retries and the JavaScript
client's slices. That has [since been fixed](a-resume-that-looked-new.md).

**The tests.** `TestNoResumeWhereABranchLeadsJoinsTwoVersions`, `TestNoResumeWhereABranchLeadsJoinsTheCommitsOfTwoJobs` and `TestANewDownloadInPartsIsNoResume`.
