# With a relative TMPDIR, a job that changed its folder lost its commit

Found by: an independent test of clients.

2027-01-09

**How it showed.** In `TMPDIR=tmp kettle run org/m@OLD`, a `kettle pull org/m` after a `cd` exited 0 with the newest commit. Offline, the hub's client found no model.

**The cause.** The paths of the job's cache and names were relative too, and a missing file of names means that the job has ended.

**The fix.** Both are made under the absolute path. No other temporary path of Kettle's is handed to a job.

**The test.** `TestAJobFindsWhatItHoldsFromAnotherFolderThoughTMPDIRIsRelative`.

**Cost.** None.
