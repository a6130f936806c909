# A download that outlasted its tag

Found by: an independent test of watchers.

2027-01-09

**How it showed.** If a step took longer to download than `--keep` let it live, `watch` printed nothing for the whole run, even with `--skip`, and said nothing.

**The cause.** It dropped a download as soon as the tag ended, and the keepers removed the files.

**The fix.** A tag that was only retired by `--keep` is no verdict on its content. Its keepers leave the files, as cache, while a neighbour downloads them, and `watch` finishes and prints it.
No new download of it starts. An `unpublish` by name still stops both. The record of a retirement now is in the same entry as the tag's end, since it could arrive later.

**Elsewhere.** Orders, volumes and plain pulls lost their source in the same way, and keep it now.

**A first version** relied on plain eviction, which waits for neighbours. A tester then made `publish --keep` exit 6 with one slow reader. Neighbours now hold no file of an unpublished release back.
A second version knew those files only from memory, and forgot them at a restart. The store now asks the table.
`TestASlowReaderOfARetiredStepKeepsNoRoomFromThePublisher` shows that.

**The cost.** `watch` can print a tag that `kettle tags` no longer lists. A keeper frees a retired step only after its downloads, unless it needs the room.

**The test.** `TestWatchFinishesAStepThatIsRetiredOnItsWay`, `TestADownloadOutlastsTheRetirementOfItsTagButNoWithdrawal`, `TestAKeeperSparesARetiredStepOnlyWhileItIsDownloaded`.
