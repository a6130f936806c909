# Another user's start freed a closed range

Found by: a review of the limits.

2027-01-10

**How it showed.** One user had a part of a file, the branch moved, and another user began the new version. The first user's resume by closed ranges then joined the two.

**Cause.** The ledger knew which version a machine had last sent by a branch, and not to whom.

**Fix.** Each record has two sets of callers, of 64 bits each: those who were sent this version, and those who were sent only an earlier one. For a week the latter are refused until they list or begin the new version themselves.

**What stays.** A user's own second download frees the first, and so does that of a caller who shares the bit. A stale resume is then, byte for byte, the request of a Parquet reader that has just listed the file.
Any rule refuses both or neither, and [refusing both](../no-start-frees-a-resume.md) stops those readers for a week after each push. That is now a known issue with a test.

**Tests.** `TestAnotherCallersStartFreesNoClosedRange`, and `TestACallersSecondDownloadFreesNoClosedRangeOfItsFirst` for what stays.
