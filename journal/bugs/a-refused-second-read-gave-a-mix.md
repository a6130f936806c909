# A refused second read gave a mix

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A file with no ETag was being overwritten, and was then removed, or its link expired. The pull exited 0 with old and new bytes.

**Cause.** A lasting refusal of the second read [passed for a spent link](a-second-read-spent-a-link.md).

**Fix.** That is undone: a wrong answer is worse than a refusal.

**Cost.** A link for one download fails again if it has no ETag and is always dated now. It worked in 0.2.0.

**Also tried.** Asking with `HEAD` after the refusal [gives a mix too](a-second-read-spent-a-link.md).

**Test.** `TestAHalfWrittenFileThatThenGoesIsNotDelivered`.
