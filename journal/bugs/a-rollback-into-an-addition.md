# A rollback into an addition

Found by: the recorded check of the promises.

**How it showed.** A machine was rolled back to a copy of its disk from the middle of an `add`. It had the files, but their identifier exited 3. The one machine that had pulled them had evicted them, or was rolled back too. A copy from after the `add` works.

**The cause.** The list of files is saved last, so such a copy presumably lacks it. The test removes the list, and gets the same answer.

**Still open.** There is no known fix. Such a disk is that of an `add` that was killed and promised nothing, and an addition is on one disk only. To add the files again brings the identifier back.

**The test.** `TestAnAdditionOutlivesARollbackToItsMiddle` is expected to fail.
