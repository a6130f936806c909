# A full log that ended Python's commands

Found by: an independent test of the clients.

2027-01-09

When `sys.stderr` could not be written, `kettle.pull` and `kettle.watch` failed with "kettle was killed", and a watched folder went with that.

The thread that passes the command's reports on ended at the first failed write, and closed the pipe. It now drops a line that it cannot write. All four functions use that thread. It costs nothing.

`test_a_log_that_cannot_be_written_changes_no_outcome`, which `TestEachFunctionOfThePackage` runs, shows it.
