# An addition that passed the quota

Found by: the recorded check of the promises

**How it showed.** Under a quota of 100 MiB, an `add` or `publish` of 80 MiB took a full store to 176 MiB until it ended.

**Cause.** The files' keys were known only once they were stored, and a file that the store has already needs no room.

**Tried, and undone.** The files were hashed first, and the room was made before any was stored. Testers showed that this evicted last copies for nothing: for two additions
of one folder, for a file that the store had under a URL's or git's key, for one whose download had begun, and for a folder that was then refused. Losing those is worse than
passing the quota for a while.

**Tests.** `TestAnAdditionEvictsBeforeItPassesTheQuota` is expected to fail. `TestTwoAdditionsOfOneFileAtOnceEvictNothing` and
`TestAnAdditionOfAFileThatIsStoredUnderAnotherKeyEvictsNothing` guard against another such attempt.
