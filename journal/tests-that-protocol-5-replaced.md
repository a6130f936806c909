# The tests that protocol 5 replaced

2027-01-10

Protocol 5 removed mechanisms (Raft, copying a file for its date, the broker's filter of hubs) and changed some promises on purpose. Their tests went with them, or changed.
Each author listed the changes. A reader who wrote none of them then compared both versions; the verdicts come first. "By design" means that the promise itself changed, as the changelog says.

## The second reading

| Area | Verdict | What was mended |
|---|---|---|
| Names | The waits for `recover` and the larger sites follow the quorums. The successors in `internal/core/names` were **not** as strict: of ten conditions removed one at a time, seven failed no test of the package. Most deleted core tests were read by name only. | `guards_test.go` fails for each of the seven. `TestAVoterWhoseDiskHangsIsReplaced` and a `recover` line in `TestAMachineWithTheWrongKeyCannotGiveUpItsSite` replace two tests that had no successor. |
| Keeping | As strict, but the scrub is now tested in units with fakes. | |
| Calls | Weaker in one place: nothing tested that names demotes a stray node. | Restored in `names/stray_test.go`. |
| Clients | As strict or stricter. One test skips without a writable cgroup v2. | |
| Directory | As strict, but for `TestIdleNodesStoreNothing`, which allows 256 bytes for each machine. An expected failure that any of several seeds may show is easier to meet. | |
| Origins | As strict, or relaxed by design. Nothing tested a dated pin in an outage after an upgrade. | `TestWhatWasStoredForADatedURLComesInAnOutageAfterAnUpgrade`. |
| Access and conversion | Mostly as strict; most deleted bodies were not read. Short hub tokens and short passwords had lost their tests. No test now stalls a pull on a hub with no `_id` while its access ends. | `TestAPeerCannotGuessAShortHubToken`, and `TestAShortPasswordHasAGraceOnItsOwnMachineUntilAnyMachineIsRefused` (S3 only). |

Still weaker: copies of most voters' disks are no longer recognised; the simulation allows `recover` in any round with a wiped or cloned disk.
Changed later, and read by nobody else: `TestAnotherStoreCannotClaimADigest` wants the same exit code for another reason, and `TestAStoreThatWorksIsNotTakenForTheHub` guards less, since its object no longer has a content key.

Also changed late:

| Test | Change |
|---|---|
| `TestAnUpgradeOpensNothingPrivateAndCostsNoCopy` | Relaxed for format 2: the conversion ends every grant, so the owner waits in the outage, and reads one byte. |
| `TestASiteOfFormat4LosesNothingInItsUpgrade` | Relaxed from no byte from the origin to one. |
| `TestAWatcherWithoutRoomMakesItsMachineUnready` | The watcher is root's. A user's watcher is shown by `nodes` only, and has its own test. |
| `lab/trial` | Waives first-byte samples on a hub with no `_id`, without bounding their number, and the new exit 5 where only a ref's date could order two commits. |
| `tests/audit` | Gives `--timeout` once, and gives its two sites one `--hub-name`. The first full run after the changes had 27 failures from these two causes. |

## Names

internal/core/names: events_test.go, register_test.go and strays_test.go (about 70 tests) tested Raft's voters, epochs, doubts and strays, and were rewritten as events_test.go and founding_test.go.

| Gone | Successor |
|---|---|
| Choice of five voters, goodbyes that hand over a vote, elections, promises of epochs (also node's TestAVoteIsHandedOverWhileTheDaemonsCallersFinish) | No such mechanism. TestNoSingleLossNeedsTheOperator, TestTheLossOfARack..., TestARollingRestartStopsNoPublish, TestAnAbsentVoterStaysUntilItIsReplacedOrGivenUp |
| Power cuts, rebuilds, give-up with a minority | TestAPowerCutAfterWhichASixthStaysOff..., TestEmptyDisksCountForNothingAndStrikeNobody, TestRecoverMustNameEveryMissingDiskAndNoOther, TestVotersThatWereGivenUpCannotGoOn, TestDisksThatWereCalledLostBringOnlyTheirTags |
| Snapshots, backups, strays, moves, clones | TestAMinorityOfSnapshotsHidesNoTag (3 to 180), TestACloneAndItsOriginalDoNotBothCount, TestVotersMayMoveOneByOneAndThenAllAtOnce, the model, the simulation |
| Upgrades | TestAConvertedSite..., tests/upgrade/register_test.go |
| Package birthmark's three tests | None: the package is gone |
| The simulation | Stricter faults (clones, moves, lost tables, rival coordinators, drains, give-up, 12 machines). Relaxed: a round with a lost or cloned disk may need `recover` |

**No successor as strict, by design (a minority of old disks):** TestCopiesOfMostVotersDisksDoNotStandInForThem and TestCopiesOfMostVotersDisksWaitForTheSeeds (now TestCopiesOfOneVotersDiskCountOnce), TestSnapshotsOfTheVotersAndMachinesThatHadLeftHideNoTag.

**Demanded an answer where the quorums now want a loud wait, and `recover`** (each now checks the wait, the named machine, and success after `recover`):
node/names: TestASiteRecoversByItself (10 of 12 stopped, and a new disk in a site of two, moved to TestAWorseLossWaitsUntilTheOperatorRecovers; losses in turn are now `--give-up-after` apart), TestAStoppedSiteWaits..., TestACleanRestartThatBegins..., TestATieGoesToTheSittingCoordinator (now TestNeitherHalfOfASiteSpeaksForIt), TestMissingSeedsRaiseNoDoubt... (now TestAMajorityThatIsCaughtUpAnswersThoughItCannotWrite), TestVotersThatCouldNotSaveATag..., and in disks_test.go and founding_test.go every `giveUp()` that overruled the voters or wipe of half a site.
tests/publishing: four events of TestPullsTagsAndPublishingOutlast..., TestStatusAndDoctorSayWhatToDo..., TestUnpublishWaitsForTwoDisks, TestALostReleaseIsReported..., two drains after both keepers were wiped, two tests that mount a new disk in a site of two, TestASiteThatHasLostItsSeedNeedsNoOperator (stops one of four, not two). tests/upgrade: upgradeNames with one off.
Also relaxed: TestARollingRestartNeedsNoMachineThatWasLost is gone (a site of three that has lost one needs `give-up`, or `--give-up-after`, before a restart).

**Given more machines, so that the rest keep a quorum:** withCutOffPublish, TestAMinorityNeitherBinds..., TestPartsThatArePublishedAgainRestore..., TestWipedMachinesDoNotAnswerAnotherSite... (5 to 6), TestOneNewDiskDoesNotMake... (4 to 5), TestAVoterThatWasGivenUpAsks... (2 to 3), TestADrainFailsForAPinnedPart... (5 to 7), TestVotersThatHungAndWereGivenUp... (3 to 6); TestVotersWithoutMostOfTheirSiteWait... loses 2 of 7, not 4.

**Orders on unfounded sites:** TestOrdersNeedNoFoundingAndAreNone and seven tests of absent seeds became TestASiteThatIsNotFoundedTakesNoOrderAndDeniesNone, TestWipedMachinesThatAreCutOffConfirmNoOrder... and TestNoSiteDeniesAnOrderWhileAnotherIsNotFounded.
**Expected failures that are now ordinary:** TestARunningMajorityThatWasGivenUp..., TestAMachineThatDrainedOnesGaveUp..., TestPublishingOutlastsTheLossOfOneOfFourVotersAsAnotherRestarts.
**Deleted as duplicates**, since seeds and `--bootstrap-expect` no longer affect names: TestWipedMachinesThatAreAsManyAsExpectedDenyNoTag, TestASiteThatHasShrunkBelowItsFirstSizeCanBeginToPublish, TestBackupsThatAreFewerThanExpectedHideNoLaterTag.
**lab/trial:** awaitsRegister became awaitsRecovery, which waives a publish only if it says `kettle recover` and the quorums allow that. Its story "restarted in turn" now has all three machines on.

## Keeping

- names TestAKeeperScrubsItsCopy (reached into the deleted weekly timer) -> keep TestTheScrubFindsDecayInAnIsolatedCopyAndDoesNotRepeatItsFirstReading.
- gc TestKeptFilesAreReadEachWeekAndCacheIsNot, TestKeptFilesAreReadAsTheNodeStarts -> keep TestKeptFilesAreReadAtTheStartAndEachWeek, gc TestKeptFilesAreScrubbedAndCacheIsNot.
- kept TestTheStandInOfAFailedConversionEndsWithItsRun: deleted with Config.Unsaved, which the new conversion does not use. No successor.
- names TestTheProposalOfAnEarlierReleaseEndsUnderALeaderThatKnowsNoLapse: deleted with the code for peers of 0.2.0. No successor.
- names TestAnAbandonedPublishThatLeavesNoCopyFreesItsTag: now ordinary, and stricter.
- gc TestTheListingOfAPublishedVersionGoesWithItsLastOwnFile: its fixture's versions now have tags (with none they mean "unpublished"). Same assertions.
- tests/publishing/quota_linux_test.go: one more argument in one call of Client.Publish, for the checkpoint fix. The redesign edited nothing under tests/.
- The fake hosts of node/names and node/orders now fake keep.Store; storage's tests set Store.Protection. Same assertions.

## Access

| Test | What happened |
|---|---|
| TestAnotherSitesMemoryIsUsedUnlessItsHubDiffers | -> TestAnotherSitesMemoryIsUsedOnlyUnderOneHubName |
| TestASiteWithAnotherHub{DoesNotStandInForThisOne,GivesNoNameThatThisOneHasNeverAsked}, TestAnotherSiteHearsOnlyTheUsualHub, TestARefusalByAnOddHubReachesOnlyItsUsers, the odd-hub rows of TestWhoseMemoryStandsIn and TestWhichRefusalsOverruleMemory | The filter moved from the broker to each node: TestANodeKnowsNothingOfAnotherHubsQuestions, the test above, TestAMemberWithAnotherHubChangesNothingForTheRest (unedited) |
| TestAMemberWhoseHubs{Name,Address}LeadsElsewhereIsRememberedForNobodyElse, TestAPushThatOneMemberHasSeenAtAPlainHubIsRemembered, TestAStraysMemoryIsUsedIfThereIsNoOther, leads_test.go, TestAHoldersFalsePieceHashesPassNoWrongRange | Deleted: fault model, by design. No successor. |
| TestARefusalEndsTheGrantOfThatVeryNameOnly | Demanded the leak. -> TestARefusalUnderOneNameOfARepositorySuspendsItsOtherNames |
| TestARememberedCommitDoesNotTakeTheCacheBack, two rows of TestAfterAPullItsRefNamesThatCommitOrALaterOne | Now demand exit 5 with the ref unmoved; one new row |
| TestAnOldGrantForPicturesOpensNoWeights, TestACopyOfAHistory..., TestAShortSecretCannotBeGuessedFromItsCredential | Ordinary now. The last tests registry and S3 passwords, and no longer a hub token of "1234". |
| Exact origin bytes +1 for each token and LFS file (no `_id`) | TestWithoutIdentifiersARepositoryIsKnownByItsHistory, TestAPrivateRepositoryNeedsAProvenToken, TestAReaderOfBothBorrows..., TestAMirrorOfASmallFileCostsOneMoreCopy, TestAPrivateAddition{ServesOnly...,Spares...}, TestAnUpgradeOpensNothingPrivateAndCostsNoCopy (format 1) |
| Their repository now has an `_id`, as they stall or fail a file that the lookup would sample | TestAPullUnderWayEndsWithItsAccess, TestAccessThatEndsBetweenTwoCallsMountsNothing, TestAPrivatePullShowsNothingOfItself, TestADigestThatIsOnlyListedPrivatelyDoesNotStopAnAddition |
| tests/registry and tests/objectstore use passwords of over 20 characters; tests/helping's lending sites and the lab set a hub name | Short ones: TestWhichRefusalsSuspendAGrant |
| TestABystandersRefusalKeepsMemoryFromOthers, TestABlanketRefusalIsSetAside... | Count `Refusal` messages, and not a second recall |

## Origins and the endpoint

| Was | Now |
|---|---|
| TestAFileWhoseWriterRestsHalfwayIsNotDelivered, TestAPrefixThatIsHalfReplacedGivesNoMix (expected failures) | Deleted: fault model |
| TestABitThatFlipsUnderNoDigestIsNotDelivered (expected failure) | Fault model; its live assertion is TestAFileWithNoDigestIsNotCalledVerified |
| TestAMadeUpETagOfOnePartRefusesNoSoundFile (expected failure) | Deleted; pullUneven wants exit 2 and "cannot be checked" where it wanted 8 |
| TestASoundObjectInPlainlyUnevenPartsComes | TestAnObjectInPlainlyUnevenPartsIsHeldToThoseParts (stricter: with damage) |
| TestAPlaceholderETagNamesAVersionOnlyWithItsDate | TestAnETagNamesAVersionOnlyWithItsDate (also a constant ETag) |
| TestAPageIsKnownByItsFirstBytes | index.html and README.md pages are now refused |
| TestAURLThatHasChangedSendsNoBytes | Its server now answers more than one request, with its ETag; still no byte is allowed |
| TestAnUnfinishedObjectGoesOnAfterAnUpgrade | **Relaxed by design**: its store now gives no dates. With dates, TestAnUnfinishedObjectWithADateIsFetchedOnceMoreAfterAnUpgrade wants one copy |
| tests/upgrade/queries_test.go (two tests wanted no download after an upgrade) | **Relaxed by design**: their server now gives no date. With one, TestADatedURLIsFetchedOnceMoreAndItsStoredFileStillOpens |
| TestANewDownloadOfAChangedFileOutlastsABreak | TestANewDownloadOfAChangedFileGoesOnByClosedRanges |
| TestAJobDoesNotResumeWhatTheDaemonBegan, TestAPushStopsNoLongJob..., TestAPrivateResumeIsRefusedWhile... | The range that must pass is closed; the last two also want 409 for the open one |
| TestWritesAreRelayedOnlyForAllowedCallers | Loopback gets 403. hfproxy's world and tests/clients allow 127.0.0.0/8 |

CONTRIBUTING.md said that no change may alter a source key; it now says "a source key that names content".

## Clients and holds

| Test | Successor |
|---|---|
| TestStoredWeightsReplaceOthersWithoutRoomForACopy, TestACopyForADateLeavesWhatTheDaemonKeepsFree, TestAPullLinksAfterAllIfAnotherTakesTheRoomForItsCopies, TestAPullMakesNoCopyForADateBesideADaemonOfAnEarlierRelease | Deleted with the copying. TestWeightsAreDatedByTheirPullWithoutRoomForACopy (now ordinary); TestWeightsThatReplaceOthersAreDatedByTheirPull now forbids any copy |
| TestAJobWhoseGuardWasKilledLeavesAHoldForAFixedTime | TestAJobWhoseEndNobodySawIsHeldUntilUnhold |
| TestAJobWithoutAKeyringThatIsKilledWholeFreesItsRoom | Ordinary, but now with a real cgroup. Its old body (no evidence at all) stays an expected failure as TestAJobThatIsKilledWholeOutOfSightFreesItsRoom |
| TestAJobInAnotherPIDNamespaceMayHaveASurvivor | Same name; asserts on the folder |
| TestCommitStaysPinnedAcrossARestart | RELAXED: the empty file may be asked for again, since it was not yet placed |
| TestAJobLeavesNoOldCommitAsMain..., TestAPodWithoutARecord..., TestAWorkerWithoutAKeyringKeepsItsFolder | Now ordinary |
| TestNoWayLeadsToAPrivateFileWithoutAccess | Founds its site |

## Calls and links

- DELETED names/stray_test.go (`TestANodeThatCannotSpeakForItsSiteIsCalledLast`). Successor: call's `TestANodeThatIsSilentOrCannotSpeakForItsSiteIsCalledLast`. That names/sites.go calls Demote has no unit test now (restored since).
- names' harness (fleet_test.go, long_test.go, new contacts_test.go) builds a call.Calls, and PLAYS the federation's polls. So `TestASiteWhoseSeedsAreOffIsFoundByItsOwnPolls` now checks only that names use what the polls found. The finding itself: federation's `TestCallsAreToldOfEveryNodeThatThePollsHaveFound`.
- `TestAWholeThatTakesLongerThanACallStillReachesAnotherSite` is now an ordinary test.
- gc's `TestTheLastCopyGoesLast` lost its "answer to another question" step, since gc matches no replies. Successor: call's `TestARequestToTheCoreIsSentAgainOnlyIfPostponedOrInANewSession`.
- Mechanical, same assertions: coordinator tests (wiretest.Call/TakeResults; Shun is a field of Poll; one dropped the check of an echoed ID), tunnel_test.go, wire_test.go, flood_test.go, `calls.close()` -> `HangUp()`.
- Unedited: names/calls_test.go, internal/node/fleet, tests/{operations,ranges,publishing}, lab/sim.

## The directory of machines

| Test | Change |
|---|---|
| TestPullByIdentifier, TestWrongListingsForAnIdentifier, TestAListingThatCannotBeReadIsNoAnswer, TestAPrivateRepositoryNeedsAProvenToken, TestAPublicIdentifierOutlastsASquash..., TestASiteThatHasLostAThird..., TestAFileBehindASecretQuery..., TestCachedPrivateFilesStayPrivate, TestAPrivateAdditionServesOnly..., TestAnAdderKeepsItsOwnFiles..., TestEachCallerProvesItsAccess (objectstore and registry), TestPresignedURLsShare..., tests/upgrade/roster_test.go | Found the site first, then the same demands |
| TestWipedSeedsOfAFleetWithoutANamespaceDenyNoIdentifier, TestADrainOutlastsItsCoordinator, TestMostOfASiteMayVanishOnceItIsDrained, TestALabelSelectsNoMachineWithoutItThatStoppedWithItsSite | Expected failures, now ordinary |
| TestAHostThatHasMovedIsChosenOnce | **Changed by design:** the old address is unlisted (was `gone`), and `--host OLD` exits 2 (was 5) |
| TestMachinesThatMayBeApartLeaveRoomForKeepers | machines.TestSpotMachinesLeaveRoomForThoseThatAreMissed |
| TestAListOfAbsenteesThatHasOverflowed... | The same, at the new bound of 16,384 (was 2,048) |
| membership `net.away` helper | Compares each disk's digest of vital records with the coordinator's (was the away list) |
| orders.TestAReportThatComesLateDoesNotReplaceItsSuccessor | coordinator.TestAStatusEndsWithItsSession |
| names.TestAKeeperThatHasHungUpIsNotRevivedByItsAnswerToANotice | coordinator.TestAKeeperCountsOnlyWhileItIsPresent; the answer to a notice has no copies any more |
| names.TestEveryMemberWarnsOfALostKeeperUntilItIsReplaced | Waits 3 s for the warning (was 8 s); the harness plays the sessions |
| TestIdleNodesStoreNothing | **Relaxed for the roster:** it may take 256 B for each machine; everything else is tightened from 1 KiB to 512 B |
| kubernetes TestNoWayLeadsToAPrivateFileWithoutAccess | Founds the site first |
| lab/sim expected failures, now shown by any of a range of seeds: TestSurvivorsGatherThoughTheyJoinedAMomentAgo, TestASiteShrinksToAMachineThatIsPausedWhileTheRestStop, TestASiteWhosePausesPassDeadAfterGoesOn, TestAnElectionEndsThoughItsHandshakes..., TestASpotMachineThatVanishesWithTheOnlyCopy..., TestALenderWithAWrongMirrorCostsNoCopy (16 each); TestALoanIsRememberedThough..., TestAPausedHolderIsRememberedThoughAllStewardsAreWiped (4); TestAWeakSeedMakesNoScheduleLate (240) | A single pinned seed stopped showing the issue whenever the schedule changed |
| TestNoRandomHistoryWithDrainsMakesTwoQuorums | Stricter: drained machines now keep nothing, and so lose their votes |

## The store and its conversion

- TestAFolderOfFormat3ServesFromADiskThatTakesNoWrites -> TestAFolderOnADiskThatTakesNoWritesIsLeftToItsRelease. REVERSED by design: loud exit, old release still runs, converts once mended.
- TestWhatWasOnlyPulledByIdentifierStaysCacheAfterAnUpgrade (expected failure) -> TestWhatWasOnlyPulledByIdentifierStaysCacheIfTheFolderShowsThat. Cache for formats 3 and 4; kept and removable for 1 and 2.
- TestSevenDigitsNameAFileWhoseQueryAnEarlierReleaseHasNotChecked (expected failure) -> TestOneLookupOpensAFileWhoseQueryIsNoSecret, and the `?download=true` half of TestAFileThatWasPulledWithASecretQueryIsPrivateAfterAnUpgrade.
- TestASiteWithVotersPublishesThroughoutItsUpgradeAndNeedsNoFounding -> TestASiteWithVotersKeepsItsTagsThroughItsUpgradeAndNeedsNoFounding (formats 3 and 4; a wait or the right answer while protocols are mixed).
- TestASitesLastMachineLeavesItsTableToNoDrainedMachineOfAnEarlierRelease: the wait names the other site, where it said "upgrade"; it now also waits after the upgrade.
- TestNoResumeJoinsWhatAnEarlierReleaseSent: by the rule on resumes, `5-` stays 409 after a start; a closed range gets 206. It now runs on all four formats.
- Stricter: TestAnAdditionThatAnEarlierConversionLeftAsCacheIsKept (formats 3 and 4, with and without times); TestReceiptsSurviveAndDamageCostsOnlyItsLine (a plausible number, not a negative one); FuzzRoster (its input had no checksums, so it read nothing).
- Same assertions, new set-up: TestARosterIsSavedOnAFullDisk (makes its /dev/full link each round); the torn-line test in storage/access/ledger_test.go (reopens the ledger after the tear); TestALinkStopsReadingWhileTheLoopIsBehind (moved to node/loop).
- The three relaxed tests of the bug round are in journal/tests-that-the-bug-round-replaced.md.
