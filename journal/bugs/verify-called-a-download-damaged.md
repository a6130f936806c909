# Verify called a running download damaged

Found by: an independent test of delivery.

2027-01-09

**How it showed.** `verify` exited 8 on a healthy machine, because small files were being pulled.

**The cause.** An unfinished file counts as damaged if it seems to have been whole. A small one has no ledger, and seemed so from when its blocks were set aside.

**The fix.** An unfinished small file is a download, unless it is kept or cannot be read.

**The test.** `TestVerifyTakesNoUnfinishedSmallFileForADamagedOne`.
