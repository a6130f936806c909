# A private file added again

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A user ran `add` on a folder that held a file from `add --private`, or from a presigned URL. Every other user could
then find it in `ls` and pull it.

**The cause.** `add` asked only the catalog whether a file was private, and counted only the hub's repositories.

**The fix.** It asks the ledger too, for files of 1 MiB or more. Such a file stays private unless it has been delivered under a public
listing. If that leaves nobody who could pull the identifier, `add` fails and says to use `--private`.

**The cost.** A file that was once added as private cannot be opened to all by adding it again; `publish` does that.

**The test.** `TestAddingAPrivateFileAgainDoesNotOpenIt`.
