# Tests that the bug round replaced

2027-01-09

Some tests of 0.2.0 demanded what turned out to be a bug, most often that a site go on unattended where [that can hide a tag](a-register-of-disks.md). Each needed a successor as strict.
A reader who wrote none of them compared both versions and their helper functions, without running them. The tests that this found weaker or missing were then mended, as the table says.

"Loud" means that the test demands the missing machine's address and `kettle give-up`, and then success.

| Removed test | Why | Successor | Verdict |
|---|---|---|---|
| `TestAPublishWaitsWhileOneMachineIsFullAndAnotherIsDrained` | The reference promises exit 6, and a drain may last for good | `TestAPublishFailsWhileOneMachineIsFullAndAnotherIsDrained` | Demands exit 6 that names both machines, then success after the undo |
| `TestAHungDiskMakesNoRack` | Exit 0 follows no wait that ran out | `TestAPublishWaitsForTheOtherRackWhileItsCopyStalls` | Demands a wait that names the machine and the remedy, then success once it is mended or stopped |
| `TestACleanRestartInAnyOrderOutlastsAMachineThatWasJustLost` | A goodbye does not weaken what is kept | `TestACleanRestartInAnyOrderWaitsForAMachineThatWasJustLost` | As strict: same orders, loud |
| `TestACleanRestartThatBeginsWithTheCoordinatorOutlastsALostMachine` | A goodbye does not weaken what is kept | `TestACleanRestartThatBeginsWithTheCoordinatorWaitsForALostMachine` | As strict: loud |
| `TestAColdBackupOfTheLastMachineWaitsForTheExpectedSize` | The register replaces the setting | `TestAColdBackupOfTheLastMachineWaitsForTheOthers` | Stricter: needs no `--bootstrap-expect`, and names the machine |
| `TestADrainFailsWhileAnythingButAPublishedReleaseIsPinnedOrAdded` | Pins and additions outlast a tag | `TestADrainFailsWhileAnythingIsPinnedOrAdded` | Stricter: two more refusals, then success |
| `TestADrainPassesAPinnedFileThatOthersKeep` | It demanded that bug | `TestADrainFailsForAPinnedFileThatOthersKeep` | As strict, reversed: names the pin, and passes after `unpin` |
| `TestADrainedMachineAndOneThatCannotSaveLoseTheirVotes` | A voter is replaced, never dropped | `TestADrainedMachineLosesItsVoteAndOneThatCannotSaveIsReplaced` | As strict |
| `TestALargeRecordGoesToTheStateFolder` | Renamed | `TestALargeRecordLeavesNothingBehind` | Same body |
| `TestAMachineThatKeptNothingIsForgotten` | A denial needs every machine that could have added it | `TestOnlyAMemberThatMayKeepSomethingIsWaitedFor` | As strict: a dead keeper is still away, but not waited for |
| `TestARebuildWaitsForMachinesThatHaveLeftOnlyIfTheWholeSiteHasStopped` | A goodbye does not weaken what is kept | `TestARebuildWaitsForMachinesThatHaveLeft` | As strict: loud. The half about a stopped site is now `TestTheLossOfBothDisksOfTheLastTwoMachinesIsNotPassedOver` and `TestAStoppedSiteWaitsForAMachineThatWasNeitherDrainedNorGivenUp` |
| `TestAStampFromBeforeARestartIsNoProof` | Exit 0 is about the bytes there now | `TestAFileIsReadWhateverItsStampSays` | Stricter: needs no restart |
| `TestAfterAPowerCutOnlyTheVotersMatter` (two packages) | Restarted voters hear the register | `TestAfterAPowerCutEveryLastingMachineMatters`; `TestAfterAPowerCutOneMachineOfEightIsWaitedForUntilItIsGivenUp` | As strict: both loud |
| `TestAnEarlierCopyOfAnotherMachinesAdditionStaysCache` | All that may have been added is kept | `TestWhatWasOnlyPulledByIdentifierStaysCacheIfTheFolderShowsThat`; `TestWhatMayHaveBeenAddedIsKept` | As strict for formats 3 and 4, and for the adder. Reversed for the puller of formats 1 and 2, where [no test can demand both](converting-what-can-be-checked.md#why-one-old-test-cannot-come-back) |
| `TestAnEarlierFormatIsRaisedAtOnceAndRememberedUntilItIsConverted` | Raised only once there is room | `TestAnEarlierFormatIsRememberedUntilItIsConverted` | As strict: also checks that opening changes nothing |
| `TestAnUpgradeStartsFromAMajoritysTablesAndLaterOnesMergeIn` | Waits for enough of its old roster | `TestAnUpgradeStartsFromAllTablesButOneAndThatMergesIn` | As strict: loud, and the last merges in |
| `TestGoodbyesLeaveTheLastMachineInCharge` | A goodbye does not weaken what is kept | `TestGoodbyesLeaveTheLastTwoMachinesInCharge` | As strict: loud |
| `TestLogsThatKeepChangingHoldUpNoLookup` | A listing must be of one moment | `TestLogsThatKeepChangingHoldUpOnlyThoseWhoChooseThem` | As strict for excluded logs; chosen ones must now wait. It does not check that the wait names one |
| `TestMachinesThatVanishAFewAtATimeAreForgotten` | A denial needs every machine that could have added it | `TestMachinesThatVanishAFewAtATimeAreRememberedAndNotWaitedFor` | As strict, reversed: doubt, and no wait |
| `TestOneNewDiskDoesNotMakeASiteWaitForAMachineThatLeftLongAgo` | A goodbye does not weaken what is kept | `TestOneNewDiskDoesNotMakeASiteWaitForAMachineThatWasDrained` | As strict for a drained machine. For one that only left, `TestAStoppedSiteWaitsForAMachineThatWasNeitherDrainedNorGivenUp` is loud, though it wipes no disk |
| `TestTheLastMachineOfASiteMayUnpublish` | A goodbye does not weaken what is kept | `TestTheLastMachineOfASiteMayUnpublishOnceTheOtherIsGivenUp` | As strict: loud |
| `TestTheLossOfTheOnlyVotersDiskHidesNoTagOfASeed` | A goodbye no longer leaves one voter who can publish | None of its own. `TestTheLossOfTheOnlyVotersDiskHidesNoTagOfAMachineThatNobodyRemembers`; `TestTheLossOfTheOnlyVotersDiskHidesNoTag` | Covered: the first has the same history without a seed's help, demands that the publish fails, then success. The second is loud |
| `TestTheOneMachineThatStaysInheritsTheVote` | A voter is never just dropped | `TestTheOneMachineThatStaysInheritsAVote` | As strict: loud, for the same 24 seeds. At first it did not check the wait |
| `TestTwoOfThreeVotersThatCannotSaveLoseTheirVotes` | A voter is replaced, never dropped | `TestOneOfTwoVotersThatCannotSaveGivesWayToTheOnlySpare`; `TestNoChangeIsConfirmedOnOneDiskOfThree`; `TestTheOnlyVoterOfThreeThatCanSaveSaysWhomItWaitsFor` | As strict with the last, which was added for this. For the same 100 seeds the sound machine names a full voter and `kettle give-up`, and the publish succeeds after that or once either disk is mended |
| `TestTwoWipedSeedsOfThreeBindNoTagUntilTheOperatorGivesUp` | Only the operator founds a site | `TestTwoWipedSeedsOfThreeBindNoTagUntilTheOperatorFoundsThem` | Stricter: names the seed, `give-up` is not enough, and `init` is |
| `TestWipedSeedsThatHavePublishedDenyNoNameThatTheyHaveLost` | Wiped seeds can no longer publish by themselves | None of its own. `TestWipedSeedsThatAreCutOffConfirmNoPublishThatTheirSiteDenies`; `TestTwoWipedMachinesThatReachNobodyElseHideNoTag` | Covered: no publish, no denial, a wait that says `kettle init`, and success after the cut. Neither asks what they say of a lost tag after a second `init` |

## Tests of fixes that were undone

Weaker, with no successor as strict. Each follows a reverted fix, and is in docs/known-issues.

| Test | Change |
|---|---|
| `TestADrainOutlastsItsCoordinator` | Two cases became one expected failure. The third, in which the site must doubt, was dropped by mistake and is now `TestACoordinatorWithADiskFromBeforeAnUndoStillDoubts` |
| `TestDrainedMachinesMayVanishOnceTheyAreRelieved` | Now the expected failure `TestMostOfASiteMayVanishOnceItIsDrained` |
| `TestACappedMachineHoldsUpNoOtherOverAURLWithoutAnETag` | Now an expected failure |
| `TestAChecksumOfPlainlyUnevenPartsIsUsed`; "they plainly differ" in `TestAnObjectInUnevenPartsIsHeldToThoseParts` | Now an expected failure; `TestASoundObjectInPlainlyUnevenPartsComes` injects no damage |

`TestNoRandomHistoryWithDrainsMakesTwoQuorums` and `TestAMachineWhoseDrainIsUndoneVotesAgain` went with one such fix, and are back: a drain still lowers the size that a site remembers.

`TestDrainedMachinesAreNoMajorityForTheirOwnUndo` no longer applies, since drained machines vote again. `TestAMachineThatMissedAnUndoDeniesNoLaterAddition` was removed although its bug remained, and is back as an expected failure.

A second reader, who also wrote none of them, compared the lab, the simulation and CI with 0.2.0's, and ran what was in doubt.

| Test | Finding | Now |
|---|---|---|
| `TestACoordinatorOnAWeakUplinkStepsDown` | It passed in 0.2.0, and is an expected failure, since the simulation now charges messages their real size. Of 72 seeds, 0.2.0 was late in 1 with the old sizes and 18 with the real ones; this code is late in 7. | Ordinary again, as in 0.2.0. That is luck and no cure: receipts for the stewards moved its four schedules. `TestASiteAroundAWeakSeedIsSeldomLate` now expects a late one among 72 |
| `TestASlowServerOfOneConnectionThatIgnoresRangeGivesItsFile` | The case after a break had been dropped for no reason | Back, and passes |
| `TestASiteShrinksToAMachineThatIsPausedWhileTheRestStop` | A pause of 7.5 s had been dropped when the wait for goodbyes was cut | Back, as an expected failure |
| `TestTheOnlyVoterOfThreeThatCanSaveSaysWhomItWaitsFor` | It demanded only one of two full disks. To mend either is enough. | Some machine's status must name both |
| The trials' judge | It skipped a pull's record in held folders too, where there must be none | Only in pulled folders |
| The trials' judge | It lets a hold remain if a disk is put back that was copied during that job | Unchanged: such a disk cannot show that the job has ended |

## When drained machines ceased to be forgotten

[That fix](bugs/a-drained-machine-was-forgotten.md) changed three tests.

| Test | It demanded | Now |
|---|---|---|
| `TestOnlyAMachineThatKeptNothingOfItsOwnIsForgotten` | A denial once a drained machine had left | `TestOnlyAMachineThatKeptNothingOfItsOwnIsNotCountedOn`: exit 5 that names it, and exit 3 after `give-up` |
| `TestAMachineThatMissedAnUndoDeniesNoLaterAddition` | The same, as its first step | It passes, and also demands the files once the machine is back |
| `TestADrainOutlastsItsCoordinator` | That the machine is not away | That it does not count as lasting; still an expected failure |

The testers of the last fixes each judged the tests that those had changed, and wrote none of them.

| Test | Verdict |
|---|---|
| `TestAPublishWaitsForTheOtherRackWhileItsCopyStalls`, for `TestAHungDiskMakesNoRack` | Stricter about racks and the advice. It no longer demands an end without the operator. |
| `TestAPublishFailsWhileOneMachineIsFullAndAnotherIsDrained` | Right by the documented exit 6, and as strict. It no longer checks that a waiting publish resumes after an undo. |
| `TestAJobThatOutlivesTheOneAroundIt...`, the two tests of weak uplinks, `TestAMachineThatMissedAnUndoDeniesNoLaterAddition` | As strict or stricter |
| `TestOnlyAMachineThatKeptNothingOfItsOwnIsNotCountedOn` | Follows the new rule: exit 5 names the machine, and exit 3 follows `give-up` |
| `TestADrainOutlastsItsCoordinator` | It would have passed if the machine were forgotten. It now demands that it is not. |
| `TestSpaceIsCountedUpFront`, `TestAnOpenFileGetsRoomToo` | The same assertions, but only for filesystems that cannot allocate |
| `TestATagOf64DigitsLeadsNoClientToAnEmptyFolder` | Stricter, but it no longer tries a client that does not name itself |
| `TestMachinesWithDifferentGracesShareADownloadOfAURLWithAQuery` | An ordinary test now, with the 8 s that it had before it was an expected failure |
| `TestAServerOfOneConnectionThatIgnoresRangeShowsProgress` | An ordinary test now. It stops short of the coordinator, which `TestPiecesThatWaitForTheirVersionCheckAreProgress` covers. |

## Relaxed under their own names

An audit of the round found three more. None of them appeared to hide a bug.

| Test | It demanded | At 0.3.0 |
|---|---|---|
| `TestASiteRecoversByItself` | Recovery with no operator after 11 of 12 machines stop, after a clean restart that follows a loss, and after a shrunken site changes every address | **Weaker**: 10 of 12 stop. The other two cases became loud waits |
| `TestMissingSeedsRaiseNoDoubtIfTheyCannotBeASecondSite` | No doubt if half of the seeds answer, or if too few machines are missing for `--bootstrap-expect` | **Other cases**: one seed has vanished, or both have said goodbye. Two vanished seeds are no longer tried |
| `TestAFullDiskStillTakesChanges` | That every write to the table's log succeeds until the reserve is used up | **Weaker**: a write may return `ErrFull`. It still demands every entry after a crash |
