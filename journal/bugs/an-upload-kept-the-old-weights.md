# The hub's client uploaded a folder without its new weights

Found by: an independent test of clients.

**How it showed.** `kettle pull --to D` and `hf upload-large-folder` mirrored one version and then the next, which the node had stored earlier. The mirror got the new `config.json` beside the old weights.

**Cause.** A hard link is as old as the node's download, and the client believes its note of an upload unless the file is newer. A pull removed only the notes of downloads.

**Fix.** It removes both kinds, unless the line that names the content names this file. Any line would not do, since an upload's note also names what the hub had before.

**That was not the cause.** The tester went on to mislead `aws s3 sync`, and the hub's client in a folder above `--to`. Anything that goes by dates misses such a change. The date of the link cannot move, since the store tells by it that a file was saved over.
So weights that were stored before the pull began, and replace other content, now get a reflink or a copy. "Older than the file that it replaces" would not do: the other tool may have looked later than both.
The notes are still removed, for a file that was deleted in between. For other tools that case is left, since a pull cannot tell an emptied folder from a new one, and a first pull is promised no second copy.

**A regression.** A second tester found that the first fix failed pulls with exit 7: under a `.cache/huggingface` that the user could not enter, and over another user's right note of a small file, whose
listing has no SHA-256. Each kind of note is now looked for by itself, and those of uploads only for weights.

**Another.** A third tester rolled back on a nearly full disk. The copies ran out of room, every time, and left the new `config.json` beside the old weights. That is worse than the date. So the pull copies only if the disk has room
for every file above `--keep-free`. Otherwise it links and says so, which is a known issue: `TestStoredWeightsReplaceOthersWithoutRoomForACopy`, and the expected failure
`TestWeightsAreDatedByTheirPullWithoutRoomForACopy`.

**And a third.** A private copy is its user's alone, so a second user of a shared folder exited 7, where a link has an entry for each. Private weights are linked again: `TestTwoUsersShareStoredPrivateWeightsThatReplaceOthers`.
That tester also saw a later pull turn the right copy into a link, with the old date. That is how a pull gives space back, and it stays. Both are in the known issue. A cure for all of them would have the node move
the date before it links, which touches every check of a stored file, and was not tried.

**Two more.** The command first took `--keep-free` from its own settings. A fourth tester gave it as the daemon's flag, and the copies had stored files evicted. The node now sends it with each link that it offers.
Pulls of different models also counted the same free room, and one exited 6. After a copy has failed, the pull's second attempt links. `TestACopyForADateLeavesWhatTheDaemonKeepsFree` and
`TestAPullLinksAfterAllIfAnotherTakesTheRoomForItsCopies` failed before.

**And the last.** A daemon of 0.2.0 sent no such figure, which the command took for no limit. The node now sends the room that it can spare instead, so that silence means none: `TestAPullMakesNoCopyForADateBesideADaemonOfAnEarlierRelease`.

**Cost.** Without reflinks, a prefetched version that is pulled over its predecessor takes its room twice, and the time of a copy. The old file is read once if its size is the same.

**Tests.** `TestTheHubClientsNoteOfAnUploadGoesWithItsFile`, `TestWeightsThatReplaceOthersAreDatedByTheirPull` and `TestNotesThatMisleadNobodyFailNoPull` each failed before its fix.
