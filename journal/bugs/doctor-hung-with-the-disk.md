# `doctor` hung with the disk

Found by: an independent test of the operator's tools.

**How it showed.** With the data folder's filesystem frozen, `doctor` printed nothing, and exited 0 once it was thawed. An alert sends the operator to `doctor` for this very fault.

**The cause.** Its trial write had no deadline, and the findings are printed together at the end.

**The fix.** The checks of storage get 12 s, and then fail. The kernel may still keep the process until the disk answers, but the report is out. The checks of the daemon, the hub and peers had deadlines already.

**The test.** `TestDoctorNamesADiskThatHangs`.
