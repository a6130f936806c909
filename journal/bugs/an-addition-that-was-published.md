# An addition that was published

Found by: a tester of the core, on real daemons.

**How it showed.** A folder was added, published and unpublished on one machine. Its identifier was then unknown, although nothing had
needed the room.

**Cause.** An addition and a published release with the same files have one entry in the catalog, and that was taken to be the release's
alone.

**Fix.** The entry says that it was added. It then counts as a release of its own, whose files `unpublish` spares as it does any other's.

**Then.** A tester of this fix showed the same for an addition by an earlier build, which has no mark. When a data folder is upgraded, each
listing with no origin that has never been published now gets one. See `TestAnEarlierBuildsAdditionOutlastsAnUnpublishOfTheSameFiles`.
The next tester made the first start fail, which lost the fact of the upgrade. A file in the store now keeps it until the marks are saved.

**Cost.** On that machine the files stay until they are evicted or removed. The first start after the upgrade reads the whole catalog. What
was both added and published before it cannot be told from what was only published.

**Tests.** `TestAnAdditionOutlastsAnUnpublishOfTheSameFiles`.
