# Repair kept the wrong files of a share

Found by: an independent test of published names.

2027-01-10

**How it showed.** A step in parts had `model.json` beside `model/rank-1.bin`. A keeper was lost, and its successor kept `model.json` for the second share and said that the copy was whole. The loss of the other keeper then lost the weights.
Publishing the same files again as one folder kept the wrong files too.

**The cause.** A division gives positions in the list of files. The parts' meeting sorts that list by bytes, and the catalog and a folder's publish sort it as a tree. The list's sum ignores the order, so both passed for the release's list.

**The fix.** `Division.FilesOf` sorts the list by bytes first, and `registry.Divide` does too. No other position in a list of files is stored or sent for a published release: a draft's files go by their keys, and a part's mark is a sum.

A promise that is on a disk already has its list as it was counted, so the first start can tell that it is wrong. The keeper then fetches the files that it lacks. My first plan stopped there, and would have finished the loss: the files that it had kept by mistake
may be the last copies of another share, and would have become cache. So the keeper also takes on each share of which it has such a file, and the coordinator trims that copy in the usual way. That needs no new record or timer.

During an upgrade, a keeper of the last release may still say *whole* of the wrong files. Replies now say that they count in the one order. Without that, no trim or drain gives up a share that the two orders would cut differently.

**What it costs.** A keeper that was wrong fetches the rest of a neighbouring share for a while.

**The tests.** `TestAShareHasTheSameFilesWhereverItsListComesFrom`, `TestAFirstStartMendsMiscountedSharesAndKeepsTheirFilesMeanwhile`, and on real daemons `TestAnyReleaseInPartsPullsFromWhatItsKeepersAloneHave`.
