# A private addition that evicted in vain

Found by: a tester of operations, on real daemons

**How it showed.** A folder had a file that the machine knew as private. On a full disk, or at the quota, `add` evicted the only copy of another addition, and then exited 4.

**Cause.** Who may read an addition was worked out from its stored files.

**Fix.** An addition that has to evict makes the same decision first, by the same function, from its files' hashes and the marks that they would take on. Nothing is
evicted any earlier than before, which is what [an earlier attempt nearby](an-addition-that-passed-the-quota.md) got wrong.

**Cost.** Such an addition hashes once more those of its files that have the size of a private one.

**Tests.** `TestAnAdditionThatIsRefusedAsPrivateEvictsNothing` and `TestAnAdditionThatIsRefusedAsPrivateEvictsNothingForTheQuota`.
