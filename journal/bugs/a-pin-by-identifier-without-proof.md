# A pin by identifier had no proof

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** A public release was pulled by identifier and pinned, and the hub then deleted it. A pull by commit exited 4, "private
elsewhere", if a gated repository had one of its files, such as `.gitattributes`.

**Cause.** A file's root in a listing shows that it has been delivered from that repository. A pull by identifier saves its roots in a
record of its own, so the commit's record had none, and a sample was asked of the hub.

**Fix.** A search of the catalog for a commit adds the roots from the records by identifier of the same repository, commit and realm.

**Cost.** None that can be measured.

**Tests.** `TestAPinOfWhatWasPulledByIdentifierAnswersForItsCommit`.
