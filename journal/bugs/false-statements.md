# False statements in the guides

Found by: the independent review of 068da50.

Each was found by following the page on real daemons. The cause was the same throughout: the sentence had no test.

| How it showed | Fix | Test |
|---|---|---|
| A renumbered daemon exited if `metrics` named its old address. | The daemon keeps its sockets when one node gives way to the next. | `TestARenumberedNodeKeepsItsOtherPorts` |
| `doctor` failed a machine that helpers serve. | If the hub does not answer it, `doctor` asks through the site, and only warns if that works. | `TestDoctorDoesNotFailAMachineThatAGatewayServes` |
| In a key rotation, `doctor` did not mention a stopped machine. | It names those that have left the site. | `TestDoctorNamesAStoppedMachineDuringAKeyRotation` |
| `pull --json` gave no `error` event for a bad flag. | It does. | `TestAMistakeInAPullsFlagsIsAnEventToo` |
| `run` did not pass on every signal. | It passes on all that can warn or end a job, and the page lists them. | `TestAJobKeepsItsDescriptorsAndGetsRarerSignals` |
| `unhold` said "not held" on success. | It says "not held any more". | `TestAPathIsReadOnlyAndOutlastsEvictionAndRestarts` |
| A site's only seed was ready under a mistyped site name. | A member [does not start](a-mistyped-site-name.md) under another site's name. | `TestAMemberDoesNotStartUnderAnotherSitesName` |
| A release of many files could pass through a store that they did not fit in together. | The page is corrected, and says [when that works](evicting-in-vain.md). | `TestManyCopiedFilesPassThroughTheStoreOnTheirOwnDisk` |
| Pods could pass `quota`. | The page is corrected: a hold's own copies are outside the quota, and `keep-free` limits them. | None |
