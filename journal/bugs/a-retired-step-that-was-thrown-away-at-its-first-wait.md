# A retired step that was thrown away at its first wait

Found by: an independent test of the core.

2027-01-09

**How it showed.** `watch` began a step, and `--keep` retired it. After a cut of 3 s, or with no fault behind a link of 4 Mbit/s, the download ended with "was unpublished meanwhile", while both keepers had every file.
A standing order behind that link finished none of 18 steps. A pull by name also exited 3 after an `unpublish`, though another machine had the same files.

**Cause.** A pull took a reason for waiting, on any one file, as proof that the keepers had removed the release. But such reasons come and go while other files move.

**Fix.** A pull counts the time for which some file has waited since any file last got bytes. It asks whether its tag is gone only once that passes twice `--restart-grace`.
Pulls by identifier had that patience already, but did not count progress. Both now share one rule. The count is not reset when a reason merely goes away, so one that flickers cannot keep a pull alive.

**Wrong guess.** 10 s, as for an overtaken order, seemed enough. With 600 small files behind 4 Mbit/s it still lost 1 download of 3. With 20 s, 12 of 12 finished.

**Other places checked.** `Withdrawn` has no other caller. Watchers and orders have their own rule for a download that is stuck, and it measures progress.

**What is left.** A download that gets nothing for 20 s still loses a retired step. By then its keepers take it for frozen, and remove the files. `TestAPullByNameOutlastsALongWaitAfterItsTagIsRetired` is expected to fail.

**Cost.** A pull whose files have really gone exits 3, or starts over, 20 s after its last progress instead of at once. Until then it fetches whatever other machines have of the release.

**Tests.** `TestAPullByNameOutlastsAPassingWaitAfterItsTagIsRetired`. `TestAPullThatAnUnpublishLeavesWithoutASourceFails` shows that it still ends.
