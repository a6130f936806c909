# An old record of a pause

Found by: a tester of the fix for forgotten holders, on real daemons

**How it showed.** A replica was stopped while a holder was paused. The holder woke, removed the file, and was later paused again. When the site restarted with that replica as its coordinator, pulls waited for the holder.

**Cause.** [The record on disk](a-paused-holder-that-was-forgotten.md) was ignored only if its sender's roster was older than the coordinator's first. The coordinator's own record always passed.

**Fix.** Each such credit remembers the edition of the roster that came with it. It is withdrawn when the coordinator hears that another has made a later one, or gets a copy in memory that covers the member.

**Cost.** If every node with the latest roster that is back lacks the record, the holder is forgotten, as it was before there was a record. A crash in two steps did that, until
[every member kept the record](every-member-remembers-a-pause.md).

**Test.** `TestAnOldRecordOfAPausedHolderHoldsNobodyUp`.
