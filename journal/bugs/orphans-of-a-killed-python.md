# Python's `hold` and `watch` left their commands running

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** A program was killed while `hold` or `watch` waited for a daemon that was down. The `kettle` command waited on.

**Cause.** Those commands have [a session of their own](a-signal-that-ended-pythons-holds.md), and end when their pipes close. They noticed that only once they had something to print.

**Fix.** `watch` looks at its output from its start. `run` stops waiting once nobody reads its reports, since the next one would have ended it anyway. A job that has started is not affected.

**Other places checked.** `pull` and `publish` stay in the program's process group, and a part of a publish already ends in this way.

**Cost.** None.

**Test.** `TestACommandThatNobodyReadsStopsWaitingForItsDaemon`.
