# An audit that was red

Found by: an independent review of the checks.

**How it showed.** `make audit` failed in `TestARetryEvictsWhatItTakes`. CI ran only ten of its tests, and none of its scenarios.

**The cause.** The test was wrong. It made its evictable file with `kettle add`, and since 0.2.0 an addition is kept, so Kettle was right to exit 6.

**The fix.** The file now comes from a pull. Sizes and limits are as they were, and the test also demands that the file was evicted. All else in the audit passed on fresh seeds, on a busy machine.
CI now runs the whole audit, on one seed.

**The cost.** About three more minutes of CI.
