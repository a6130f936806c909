# A yes to many small files

Found by: a tester, on real daemons.

**How it showed.** With disks of 64 and 56 MiB and `--keep-free 0`, a publish of 40 MiB in 400 files evicted the last copies of additions, and exited 6. So did a second try. In 40 files it
went through, and so it did with 100 MiB to spare.

**Cause.** Asked whether it could keep some files, a machine counts their blocks and ledgers (`CheckDiskFor`). Its store also wants 12 KiB of headroom for each download under way, so it
refuses what was promised. That explains the test's case. The first had more to spare than that, so something else may be uncounted too.

**Still open.** No fix has been tried. The answer should use the store's own reckoning, without refusing releases that fit today.

**Test.** `TestAPublishOfManyFilesThatItsKeeperCannotTakeEvictsNothing` is expected to fail.
