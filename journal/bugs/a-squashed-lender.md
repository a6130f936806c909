# A squashed repository lent no files

Found by: an independent test of clients.

2027-01-09

**How it showed.** A private repository was squashed, and then renamed or copied. A reader of both cost the site 2.00 copies, 12 times of 12.

**The cause.** The hub was asked only about the remembered commit, and its absence counted as a refusal.

**The fix.** The branch is asked then, as for a renewal. It must be the same repository, and still list the file. The same case now costs 1.00.

**Cost.** One more lookup.

**The test.** `TestASquashedRepositoryStillLendsItsFiles`.
