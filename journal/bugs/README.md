# Index of bugs

The letter gives the rank: L lost data, W wrong answer, S security, C crash or hang, O another promise, T tests. Each file has the cause, the
fix and all tests. What is not fixed is in the [known issues](../../docs/known-issues.md).
A bug that is *gone* was in the comparison of contents that [explicit keys](../decisions/ingest-command.md) have replaced; its file names the tests of that time.

| Id | Bug | State | Test |
|---|---|---|---|
| L1 | [`--replace-dates` with several files kept only the last](loading/l1-replace-dates-files.md) | Fixed | `OverwriteTest.replaceDatesKeepsAllFilesInOneSequence` |
| L2 | [`expire --source` removed two nights](loading/l2-expire-source.md) | Gone | `ExpireCommandTest.sourceExpiresOnlyWhatWasLoadedUnderItsName` |
| L62 | [`expire --source` removed two undated nights of one day](loading/l62-two-nights-of-one-day.md) | Gone | `ExpireCommandTest.sourceExpiresOnlyWhatWasLoadedUnderItsName` |
| L68 | [The expiry of a retained batch removed shared receipts](loading/l68-l69-expiry-of-shared-receipts.md) | Fixed | `RetentionTest.retainedBatchWithSharedReceiptsIsRefusedInsideTheWindow` |
| L69 | [`expire --source` removed the receipts of a wholly skipped load](loading/l68-l69-expiry-of-shared-receipts.md) | Fixed | `ExpireCommandTest.whollySkippedLoadKeepsItsReceipts` |
| L3 | [Removed baskets were "already present"](loading/l3-replaced-baskets.md) | Gone | `OverwriteTest.removedBasketsAreNeverReportedAsPresent` |
| L4 | [Separate tables shared receipt ids](loading/l4-separate-tables.md) | Fixed | `SnapshotLoadingTest.separateTablesKeepReceiptsWithOneId` |
| L5 | [Listings and refusals rested on uncommitted operations](sites/l5-uncommitted-listings.md) | Fixed | `SiteRoutesTest.listingsShowNoUncommittedOperation` |
| L6 | [A repair destroyed the only intact payload](sites/l6-repair-overwrites-payload.md) | Fixed | `RecoveryTest.recordWithoutPayloadNeverSupersedesAnIntactOne` |
| L7 | [A site's backup was restored short, or taken from an outdated log](sites/l7-short-backups.md) | Fixed | `LogStoreTest.restoreRefusesABackupThatLacksItsLastRecord`, `LogStoreTest.backupOfAnEarlierReleaseWithoutItsLastSegmentIsRefused` |
| L8 | [A corrupt payload skipped the check for shared receipts](loading/l8-unchecked-shared-receipts.md) | Fixed | `ReceiptIdentityTest.corruptPayloadDelaysTheCheckForSharedReceipts` |
| L9 | [Another number of coordinators hid the documents](coordinators/l9-coordinator-count.md) | Fixed | `StoreLayoutTest` |
| L10 | [A changed request was taken for a repeat](loading/l10-changed-repeat.md) | Fixed | `ReceiptIdentityTest.addedOrOmittedRemovalIsNoRepeat` |
| L11 | [Expiring a replacement of a date emptied that date](loading/l11-date-correction-expiry.md) | Fixed | `ReceiptIdentityTest.replacementOfADateExpiresOnlyWithItsOriginal` |
| L63 | [Expiring a replacement without ids empties its date](loading/l63-replacement-without-ids.md) | Fixed as L523 | `RepeatedLoadTest.loadIsNotSkippedForAnOverwriteThatHasExpired` |
| L13, O18 | [Wrong clocks misdated and expired batches](clocks/l13-clocks.md) | L13 fixed by [retention](../decisions/retention.md), and early hiding by [running clocks](../decisions/running-clocks.md); O18 open | `AutomaticWindowTest`, `RetentionTest` |
| L14 | [Lost coordinator disks undid changes in silence](coordinators/l14-lost-coordinator-disks.md) | Silence fixed by [replicated marks](../decisions/replicated-marks.md); recovery is open | `RaftDamageTest`, `LostChangesTest`, `ChangeMarkFaultsTest`, `LossAcceptanceTest.siteGroupSurvivesTheLossOfTheOnlyCoordinatorDisk` |
| L15 | [A corrupt last record was dropped as torn](sites/l15-corrupt-last-record.md) | Fixed | `RecoveryTest.lastRecordThatIsCorruptAfterAnImmediatePowerLossKeepsItsSequence` |
| L16 | [A passing disk fault discarded the Raft logs](coordinators/l16-raft-log-discarded.md) | Fixed | `RaftDamageTest` |
| L17 | [Ids and directories followed the order of the host list](membership/l17-host-order.md) | Fixed | `ClusterInitTest` |
| L18 | [The console deletes a site group, or loses an edit or a save](console/l18-console-lost-work.md) | Fixed | `concurrent-edits.test.js` |
| L19 | [A failed replacement or a restore lost a saved result](results/l19-failed-replace.md) | Fixed | `SingleDiskErrorTest` |
| L20 | [No directory below raft/ was synced](coordinators/l20-raft-directory-syncs.md) | Fixed | `RaftDirectorySyncTest` |
| L21 | [Declaring a copy lost discarded the records of a stopped spare](membership/l21-lost-copy-beside-silent-spare.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `LostNodeTest.twoLostMachinesNeedRestoreSite` |
| L22 | [An undated correction was dropped](loading/l22-undated-correction.md) | Gone | `ReceiptLoadingTest.editedFileWithoutDatesAddsOnlyItsNewReceipt` |
| L23 | [Separate tables with `--source` lost baskets](loading/l23-separate-tables-with-source.md) | Fixed | `SnapshotLoadingTest.separateTablesShareANamedSource` |
| L24 | [Renamed hosts exchanged their process ids](membership/l24-renamed-hosts.md) | Fixed | `ClusterInitTest` |
| L25 | [Hosts that returned to the list got other ids](membership/l25-returning-hosts.md) | Fixed | `ClusterInitTest.returningHostsGetTheirFormerProcesses` |
| L26 | [`restore-site` trusted the last report of a stopped spare](membership/l26-outdated-spare-report.md) | Fixed | `SpareRecoveryTest` |
| L27, O32, O42 | [A restarted copy ignored the other copy's clock reading](clocks/l27-reboot-during-clock-jump.md) | Fixed by [retention](../decisions/retention.md) | `AutomaticWindowTest.rebootsOfOneCopyAtATimeDuringAJumpLoseNothing`, `AutomaticWindowTest.wrongClockOfTheReplicaDoesNotSuspendExpiryAfterAShutdown` |
| L28 | [A write that only a follower had heard of was lost without a stop](membership/l28-writes-known-to-a-follower.md) | Fixed | `LostHistoryTest.writesThatOnlyHeartbeatsNamedOutlastARollingRestartOfTheCoordinators` |
| L29 | [A save replaced a working result with one whose rules could not be read](results/l29-unreadable-saved-rules.md) | Fixed | `ResultLabelsTest.saveWithUnreadableRulesKeepsTheEarlierResult` |
| L30 | [Renamed hosts got other data directories](membership/l30-renamed-host-directory.md) | Fixed | `ClusterInitTest.renamedHostsKeepTheirDirectories` |
| L31 | [The expiry of one file removed the other files of its directory](loading/l31-source-of-another-file.md) | Gone | `ExpireCommandTest.sourceExpiresOnlyWhatWasLoadedUnderItsName` |
| L32, L33 | [`cluster init` chose a directory that the operator had left](readers/l32-conflicting-directories.md) | Fixed | `ClusterInitTest.returningHostNeedsTheDataDirectoryIfItsProcessHasChangedIt` |
| L34 | [A corrupt `committed` file let a corrupt last record pass as torn](sites/l34-corrupt-commit-file.md) | Fixed | `LogStoreTest.commitFileWithOneWrongBitRevealsACorruptLastHeader` |
| L35 | [Rebooted copies forgot a jump of their clocks](clocks/l35-forgotten-clock-jump.md) | Fixed | `AutomaticWindowTest.jumpThatTheCoordinatorFollowsDuringARebootLosesNothing` |
| L36 | [A backup with a damaged end segment was restored short](sites/l36-damaged-backup-end.md) | Fixed | `LogStoreTest.restoreRefusesAShortBackupWhoseEndSegmentIsDamaged` |
| L37 | [Writes that only an aggregator had heard of were lost unnoticed](membership/l37-writes-known-to-an-aggregator.md) | Fixed | `LostHistoryTest.writesThatOnlyAnAggregatorHasHeardOfStopTheSite` |
| L38 | [A clock jump that the leader had seen expired batches](clocks/l38-jump-known-to-the-leader.md) | Fixed by [retention](../decisions/retention.md) | `ClockJumpTest` |
| L39 | [A failed command replaced a saved result](results/l39-failed-command-replaces.md) | Fixed | `SaveCommandTest` |
| L40 | [Three commands accepted a loss that a running node knew of](coordinators/l40-accepted-losses.md) | Fixed | `LostNodeTest` |
| L41 | [`replace-node SPARE --with` skipped the check of a removal](membership/l41-spare-replacement.md) | Fixed | `LostNodeTest.spareThatMayHoldTheOnlyLaterEpochIsNotReplaced` |
| L44 | [The Java client sent two batch ids as one](clients/l44-surrogate-in-url.md) | Fixed | `BordermineClientTest.rejectsAnUnpairedSurrogateInAUrl` |
| L42 | [The order of the host list reset a renamed host's directory](membership/l42-packed-successor-directory.md) | Fixed | `ClusterInitTest.renamedPackedHostKeepsItsDirectoryWhicheverLineNamesItFirst` |
| L43 | [A habitual `--data-dir` selected an abandoned directory](membership/l43-constant-data-directory.md) | Fixed | `ClusterInitTest.returningHostNeedsTheDataDirectoryIfItsProcessHasChangedIt` |
| L45 | [A new file joined an unrelated source](loading/l45-new-file-joins-source.md) | Gone | `ExpireCommandTest.sourceExpiresOnlyWhatWasLoadedUnderItsName` |
| L46 | [Appended baskets were skipped if they equalled another source](loading/l46-appended-baskets-skipped.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| L47 | [`ingest` trusted the listing of a replaced primary](membership/l47-replaced-primary-lists.md) | Fixed | `SeveralSitesTest.commandsIgnoreTheStateOfAReplacedPrimary` |
| L50, O100, O97 | [Only the leader was asked about a clock jump](clocks/l50-jump-known-to-another-node.md) | Fixed by [retention](../decisions/retention.md) | `ClockJumpTest` |
| L52 | [An outdated reading of the coordinator's clock misdated a batch](clocks/l52-outdated-coordinator-clock.md) | Fixed | `ClusterSimulationTest.outdatedCoordinatorReadingMisdatesNoBatch`, `AutomaticWindowTest.threeDifferentClocksWithoutACorroboratedReadingDateNoBatch` |
| L53 | [Replacing the authority as printed shortened the window](security/l53-new-authority-procedure.md) | Fixed in the documents | `ClusterInitTest.newAuthorityKeepsTheSettingsAndTheIdsOfRemovedSites` |
| L55 | [An old disk's configuration lacked the spare](membership/l55-configuration-without-the-spare.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `OutdatedDiskTest.spareIsNotAdmittedWhileACopyIsIsolated` |
| L64 | [Removing a former spare abandons the writes of its successor](membership/l64-removal-of-a-former-spare.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `OutdatedDiskTest.removalOfAFormerSpareDoesNotEndTheWaitForItsSuccessor` |
| L60 | [An id of several columns depended on their order](loading/l60-basket-column-order.md) | Gone | `ReceiptLoadingTest.smallCorrectionInAnotherColumnOrderKeepsOtherReceipts` |
| L160 | [A handover declared its copy lost](membership/l160-handover-states-a-loss.md) | Fixed | `MembershipSimulationTest.copyThatCrashesDuringItsHandoverIsNotDeclaredLost` |
| L65 | [`--replace-dates` replaced the date of one late receipt](loading/l65-o128-explicit-keys.md) | Fixed | `OverwriteTest.lateReceiptOfThePreviousDayDoesNotReplaceThatDay` |
| L67 | [A late return line removed its whole receipt](loading/l65-o128-explicit-keys.md) | Fixed | `ReceiptLoadingTest.lateReturnLineRemovesNoReceipt`, `lateExchangeReplacesNoReceipt`, `test_late_return_removes_no_receipt` |
| L61 | [A staged part that was resent with another date replaced its first date](loading/l61-staged-part-date.md) | Fixed | `DateReplacementTest.waitingPartWithAnotherDateIsNoRepeat` |
| L48 | [A correction overwrote the previous day after an upgrade](loading/l48-correction-overwrote-previous-day.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| L49 | [Following the advice of two refusals deleted the previous night](loading/l49-advised-date-lost-previous-night.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| L54 | [One primary's old `cluster.json` expired batches](clocks/l54-outdated-settings.md) | Fixed | `OutdatedSettingsTest` |
| L58 | [A correction that added ids was taken for a repeat](loading/l58-correction-with-added-ids.md) | Fixed | `ReceiptIdentityTest.correctionThatAddsIdsIsNoRepeat` |
| L56 | [A reported clock jump still expired batches](clocks/l56-reported-jump-expires-batches.md) | Fixed by [retention](../decisions/retention.md) | `ClockJumpTest` |
| L501, O502, L503 | [A site acted on outdated settings](membership/l501-outdated-settings.md) | Fixed | `ConfirmedSettingsTest`, `OutdatedSettingsTest.firstSettingsIncludeThoseOfEachCoordinator` |
| L520 | [An overwrite with other parts was taken for a repeat](loading/l520-repeats.md) | Fixed | `RepeatedLoadTest.overwriteWithOtherPartsIsNoRepeat` |
| L521 | [A batch id on another date was taken for a repeat](loading/l520-repeats.md) | Fixed | `RepeatedLoadTest.batchIdOfAnotherDateIsNoRepeat` |
| L522 | [A skipped load without a source did not protect its receipts](loading/l520-repeats.md) | Fixed | `RepeatedLoadTest.skippedLoadWithoutASourceProtectsItsReceipts` |
| L523 | [A reload was skipped for an overwrite that had expired](loading/l520-repeats.md) | Fixed | `RepeatedLoadTest.loadIsNotSkippedForAnOverwriteThatHasExpired` |
| L526 | [An id array without `idFields` replaced another till's receipt](loading/l526-receipt-keys.md) | Fixed | `LoadContractTest.idArrayWithoutFieldsIsRefusedBesideNamedOnes` |
| L529 | [The items decided whether `01` and `1` are one receipt](loading/l526-receipt-keys.md) | Fixed | `LoadContractTest.paddingNeverMakesASecondReceipt` |
| L539 | [A correction replaced a receipt with the same id hash](loading/l526-receipt-keys.md) | Fixed; a skip after a collision is a limit | `LoadContractTest.correctionChangesNoOtherReceiptWithTheSameKeyHash` |
| L550, L551 | [A retransmitted request undid a later write](loading/l550-late-requests.md) | Fixed by [fences](../decisions/write-fences.md) | `LateRequestTest`, `FenceTest`, `LateRequestModelTest` |
| L552 | [`erase` removed other customers' receipts](loading/l552-destructive-defaults.md) | Fixed | `EraseOutputTest` |
| L553 | [An empty export emptied its dates](loading/l552-destructive-defaults.md) | Fixed | `OverwriteTest.emptyFileClearsTheSiteAndDateOfItsOptionsOnlyOnRequest` |
| L555 to L557, L559 | [A followed file undid a newer one](loading/l555-follow-order.md) | Fixed | `FeedOrderTest`, `FollowModelTest` |
| L558 | [A followed file grew after its move](loading/l555-follow-order.md) | Fixed for pauses of up to a day | `FeedFilesTest.fileThatGrowsAfterItsMoveIsLoadedAgain` |
| L580, L581 | [After an accepted loss, a restored backup or a second spare's log was archived](membership/l580-restored-backup-abandoned.md) | Fixed | `RestoreSimulationTest` |
| L597, W598 | [A coordinator knew of a lost write, and the leader learned it too late](membership/l597-late-knowledge-of-a-lost-write.md) | L597 narrowed to a second or two; W598 fixed once the leader has heard the site | `LostHistoryTest`; expected to fail: `formerLeaderAnswersNothingIfTheSiteIsOffAtItsReturn`, `formerLeaderAnswersNothingIfTheSiteRestartsWithAShorterLog` |
| L570 to L572 | [The feed loaded another feed's file, and skipped corrections](loading/l570-follow-guesses.md) | Fixed; regressions that no release had | `FeedFilesTest`, `FeedOrderTest`, `FollowModelTest` |
| L573, C574 | [Fences missed repeats, and a till starved an upsert](loading/l573-fence-repeats.md) | Fixed; no release had fences | `FenceTest`, `LateRequestModelTest` |
| L575 | [An export that was repaired after a week undid a correction](loading/l570-follow-guesses.md) | Fixed | `FeedOrderTest.repairAfterAWeekUndoesNoCorrection` |
| L576 | [A paused producer voided a receipt](loading/l570-follow-guesses.md) | Fixed | `FeedFilesTest.pauseInsideAQuantityVoidsNothing` |
| L770 | [A touched done file undid a correction](loading/l770-follow-growth.md) | Fixed; no release had it | `FeedFilesTest.touchedFileIsLoadedAgainOnlyOnceItGrows` |
| L771 | [An appended correction was skipped in silence](loading/l770-follow-growth.md) | Fixed: the file is rejected with a count | `FeedFilesTest.appendedCorrectionOfANewerFileIsReportedAfterEachGrowth` |
| L777 | [A slow clock ordered two waiting files](loading/l772-uncertain-order.md) | Fixed: the second file is rejected with a count | `FeedOrderTest.slowClockIsReportedIfBothFilesArriveWhileTheCommandIsStopped`, `FollowModelTest` |
| L778 | [A late upsert undid a till's expiry](loading/l772-uncertain-order.md) | Fixed | `FenceTest.lateWriteUndoesNoExpiryOfATill` |
| L800 | [`confirm-state` ignored the lost changes of a fork with lower mark numbers](coordinators/l800-forked-marks.md) | Fixed | `LossAcceptanceTest` |
| L900 | [An older file undid a correction with an inherited position](loading/l900-inherited-position.md) | Fixed: the second file is rejected with a count | `FeedOrderTest.onlyAFileAfterItsOwnTimeReplacesAPossibleRepair` |
| L902 | [A late file undid an appended correction](loading/l900-inherited-position.md) | Fixed: it is rejected with a count | `FeedOrderTest.lateFileUndoesNoAppendedCorrection` |
| L772, L1002 | [A pause inside a last id or time added or misdated a receipt](loading/l1002-last-line-and-copies.md) | Fixed | `FeedFilesTest.growthTakesBackWhatATruncatedKeyHasAdded`, `pauseInsideAKeyChangesNoOtherReceipt` |
| L776, O903 | [A repaired copy undid a correction, and a re-export was rejected](loading/l1002-last-line-and-copies.md) | O903 fixed, L776 narrowed | `FeedOrderTest.repairInACopyUndoesNoCorrection`, `secondReExportOfARejectedFileApplies`; expected to fail: `convertedWorkbookUndoesNoCorrection` |
| L950 to L954, O955 to O957, O961 | [A write took effect twice, lost its effect, or had one despite its refusal](loading/l950-effects-of-repeats-and-refusals.md) | Fixed; O961 open | `IndependentLoadsTest`, `SingleEffectTest`, `LateRequestTest`; expected to fail: `SingleEffectTest.refusedWriteLeavesItsDateRetained` |
| L1003, L1005, L1009 | [The feed applied a receipt twice, and undid a correction](loading/l1003-feed-applies-a-receipt-twice.md) | Fixed | `FeedOrderTest.retryAppliesOnlyTheBatchesThatHaveNotCommitted`, `growthUndoesNoCorrectionOfAnotherWriter` |
| L1020, L1022 | [A truncated id or return changed a stored receipt](loading/l1002-last-line-and-copies.md#the-second-independent-test) | Fixed | `FeedFilesTest.idTruncatedToAnEarlierIdOfItsFileReplacesNothing`, `truncatedReturnVoidsNoStoredSale` |
| L1021, L1025 | [The feed did not write expired receipts again](loading/l1003-feed-applies-a-receipt-twice.md#the-second-independent-test) | Fixed; no release had them | `FeedFilesTest.fileThatIsMovedBackAfterAnExpiryIsLoadedWhole`, `longerFileWritesALastReceiptThatTheSiteNoLongerHas` |
| L1023 | [A converted copy of non-Latin text undid a correction](loading/l1002-last-line-and-copies.md#the-second-independent-test) | Fixed; UTF-16 and gzip remain as L776 | `FeedOrderTest.convertedCopyWithoutAsciiLettersUndoesNoCorrection` |
| L1004 | [New clients destroyed baskets at a site of 0.5.0](clients/l1004-refusals-at-an-earlier-site.md) | Fixed | `BordermineClientTest.refusesToEmptyADateAtASiteOfAnEarlierRelease`, `test_earlier_release.py` |
| L1007, O1008 | [The feed took back complete lines, and a stray file stopped corrections](loading/l1002-last-line-and-copies.md) | Fixed; no release had them | `FeedFilesTest.refusedGrowthRemovesNothing`, `FeedOrderTest.strayBinaryFileStopsNoCorrection` |
| L1050 | [A passing read error made a primary drop its last record](sites/l1050-read-error-drops-the-last-record.md) | Fixed | `SiteSimulationTest` |
| W1, L12 | [A site assigned the sequences of a lost history again](membership/w1-lost-history.md) | W1 fixed; L12 partly | `LostHistoryTest`; expected to fail: `UnwitnessedLossTest.writeSurvivesTheRebootOfBothCopiesWithOldDisks` |
| W2 | [An interrupted and renamed load counted twice](loading/w2-interrupted-load.md) | Fixed | `SnapshotLoadingTest.interruptedLoadIsInvisibleAndItsRerunCountsOnce` |
| W3 | [`--spread` counted again after a site was added](loading/w3-spread-after-added-site.md) | Fixed | `SpreadTest.spreadLoadIsRefusedAfterASiteIsAdded` |
| W4 | [Undated receipts counted again on a later day](loading/w4-undated-receipts.md) | Gone | `ReceiptLoadingTest.editedFileWithoutDatesAddsOnlyItsNewReceipt` |
| W5 | [`--additional` did not recognize repeats](loading/w5-additional-repeats.md) | Gone | `SnapshotLoadingTest.filesOfADirectoryAreOneSnapshotHoweverTheyAreNamed` |
| W6 | [Baskets without ids in a batch with ids counted again](loading/w6-mixed-batch.md) | Fixed | `ReceiptIdentityTest.batchWithSomeIdsAlsoNeedsAdditional` |
| W7 | [A file of an earlier release counted again](loading/w7-upgrade-counts-again.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W8 | [A moved cluster directory started empty](loading/w8-moved-directory.md) | Fixed | `MembershipCommandsTest.movedClusterKeepsItsDataAndACopyIsRefused` |
| W9 | [Partition directories gave no date to files without columns](readers/w9-partitions-of-basket-files.md) | Fixed | `InputOptionsTest.partitionsAddColumnsToFileWithoutColumns` |
| W10 | [Eleven files were misread with exit status 0](readers/w10-stricter-grammar.md) | Fixed | `InputOptionsTest` |
| W11 | [A frame and a file with the same rows gave different baskets](readers/w11-python-frames.md) | Fixed | `test_reading.py` |
| W12 | [A README in a directory counted as baskets](readers/w12-mixed-directory.md) | Fixed | `InputOptionsTest.rejectsDirectoryWithFileOfAnotherFormat` |
| W13 | [A restart undid a retirement](membership/w13-retirement-undone.md) | Fixed | `MembershipCommandsTest` |
| W14 | [A former host's disk was taken for the current one](membership/w14-former-host-evidence.md) | Fixed; cloned machines not reproduced | `MonotonicCutTest.oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost` |
| W15 | [An unpaired surrogate counted as a question mark](readers/w15-unpaired-surrogates.md) | Fixed | `UnpairedSurrogateTest` |
| W16 | [A search missed a word that ends in a sigma](results/w16-search-sigma.md) | Fixed | `ItemsetFilterTest.searchIgnoresEveryDifferenceOfCase` |
| W17 | [The metadata of substitutes had a wrong row count](results/w17-substitutes-row-count.md) | Fixed | `ResultLabelsTest.substitutesOfAnAbsentItemAreDescribedWithoutRows` |
| W18 | [A title was read as a basket](readers/w18-titles.md) | A stated limit | `BasketReaderTest`, `AmbiguousInputTest` |
| W19 | [Merged receipts, an accented item, UTF-16 and tiny compressed files](readers/w19-keys-spellings-encodings.md) | Fixed | `InputOptionsTest` |
| W20 | [Two concurrent loads counted twice](loading/w20-concurrent-loads.md) | Fixed | `SnapshotLoadingTest.loadThatAnEqualOneOvertakesCountsOnce` |
| W21 | [Intervals were printed as exact](queries/w21-exact-intervals.md) | Fixed | `ResultLabelsTest.rulesOfAnExactResultWaitForASlowSite` |
| W22 | [`status` showed a cut that was not durable](queries/w22-status-cut.md) | Fixed | `MonotonicCutTest.statusShowsNoCutThatTheDiskHasRefused` |
| W23 | [The Java client read a comparison with intervals as empty](clients/w23-java-interval-comparison.md) | Fixed | `ResultParserTest` |
| W24 | [A saved view followed later catalogs](results/w24-saved-view-catalog.md) | Fixed | `ResultLabelsTest.savedViewKeepsItsRowsAfterACatalogChange` |
| W25 | [Wrong or misleading answers in the console](console/w25-console-answers.md) | Fixed | `consistency.test.js` |
| W26 | [`count` printed a support that excluded the truth](queries/w26-count-support.md) | Fixed | `CountCommandTest` |
| W27 | [`watch` hid that a set was inexact](queries/w27-watch-exactness.md) | Fixed | `BordermineClientTest.watchReportsEachChangeOfExactness` |
| W28 | [Commands misread arguments](clients/w28-misread-arguments.md) | Fixed | `CommandArgumentsTest` |
| W29 | [Python dropped the fields that say what an answer lacks](clients/w29-python-omitted-fields.md) | Fixed | `test_retries.py` |
| W30 | [Python turned wrong options into other queries](clients/w30-python-options.md) | Fixed | `test_errors.py` |
| W31 | [The former host of a moved primary acted as a second primary](membership/w31-second-primary.md) | Fixed | `ClusterInitTest.formerHostCannotRunAMovedNodeWithTheNewClusterFile` |
| W132 | [A change of an outdated state could be lost without a refusal](coordinators/w132-change-while-outdated.md) | Fixed by [replicated marks](../decisions/replicated-marks.md) | `LostChangesTest.additionDuringARefusalIsNotOmittedAfterTheLossOfThatDisk` |
| W32, W48, W96 | [A machine that was replaced under its host name gave a stale exact answer](membership/w32-replaced-machine.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `ReplacedMachineTest` |
| W33 | [An upgrade undid the `restore-site` of an earlier release](membership/w33-upgrade-revives-abandoned-history.md) | Fixed; a limit for a direct upgrade from 0.2.0 or earlier | `EarlierReleasesTest.logThatARestoreGaveUpIsNotFetched` |
| W500 | [A dropped batch left the counts with the wrong baskets](sites/w500-dropped-revisions.md) | Fixed | `DroppedBatchTest`, `WindowReplayTest`, `CorrectionFaultsTest.droppedRecordsChangeNoAnswerUnderRandomFaults` |
| W504, W505 | [Wrong wall clocks forgot batch ids and expired batches](clocks/w504-w505-wall-clocks.md) | Fixed | `LogBaseTest.wrongClocksOfAllNodesDropNothing`, `ClockJumpTest` |
| W506 | [A repeat counts again once the log has dropped its batch](sites/w506-repeat-after-the-retention.md) | Open; no fix fits in bounded storage, and a local file of hashes was undone | `LogBaseTest.repeatIsRecognizedAfterTheRetention` (expected to fail) |
| W507 | [An expiry and a reinsertion undid each other without end](clocks/w507-endless-expiry.md) | Fixed | `ConfirmedSettingsTest.longerWindowEndsAnExpiryInProgress` |
| W508 | [A backup of a spare lacked the settings](membership/w508-backup-of-a-spare.md) | Fixed | `ConfirmedSettingsTest.spareStoresTheSettingsForItsBackup` |
| W524 | [A repeat with `--replace` stored no tombstone](loading/l520-repeats.md) | Fixed | `RepeatedLoadTest.replaceRepeatsAPlainInsertOnlyIfItWouldChangeNoMore` |
| W525 | [`--batch-id` repeated a source of the same name](loading/l520-repeats.md) | Fixed | `RepeatedLoadTest.batchIdThatNamesASourceIsRefused` |
| W528 | [Spellings of a time in an id counted twice](loading/l526-receipt-keys.md) | Fixed | `LoadContractTest.timeFieldMatchesEverySpellingAndRefusesOtherText` |
| W531 | [A reload with tags reinstated voided receipts](loading/w531-voids.md) | Fixed | `LoadContractTest.fileThatIsReadAgainRestoresNoVoidedReceipt` |
| W532 | [A void before its sale was dropped](loading/w531-voids.md) | Fixed | `ReceiptLoadingTest.voidWithoutReplaceKeepsTheSaleOut`, `voidOfAnOverwriteKeepsTheSaleOut` |
| W533 | [A skipped load stored no day rule](loading/w533-dating.md) | Fixed | `LoadContractTest.skippedLoadStoresHowItWasDatedOnce` |
| W534 | [A detected date column bypassed the day rule](loading/w533-dating.md) | Fixed | `DayRulesTest.detectedDateColumnConflictsWithATimeColumn` |
| W535 | [A rule moved a sale by two dates](loading/w533-dating.md) | Fixed | `LoadContractTest.ruleThatCanMoveASaleByTwoDatesConflictsWithADateColumnThere` |
| W536 | [A file without ids counted again under another date or source](loading/w536-equal-inputs.md) | Fixed for exact copies | `RepeatedLoadTest.equalBasketsUnderAnotherKeyNeedAdditional` |
| W537 | [A source repeated a till's adopted baskets](loading/w536-equal-inputs.md) | Fixed | `LoadContractTest.newSourceNeedsAdditionalBesideAdoptedBasketsOfATill` |
| W538 | [A till's decomposed accents made another item](loading/w538-decomposed-items.md) | Open; two fixes were undone | `DecomposedItemsTest` (expected to fail) |
| W541 | [An id's time lost its offset in the upgrade, and counted twice](loading/w541-adopted-receipts.md) | Fixed | `AdoptedReceiptsTest.timeWithAnOffsetIsRefusedBesideOneWithout` |
| W542 | [`adopt` skipped an emptied date](loading/w541-adopted-receipts.md) | Fixed | `AdoptedReceiptsTest.overwrittenReceiptsOfAnEmptyDateGetTheAdoptedFields` |
| W543 | [A reload restored the voids of 0.4.0](loading/w541-adopted-receipts.md) | Fixed | `AdoptedReceiptsTest.voidWithoutATombstoneOutlastsAnUpsertUntilItExpires` |
| W554 | [An overwrite skipped a site with only returns](loading/l552-destructive-defaults.md) | Fixed | `OverwriteTest.siteWithOnlyReturnsIsEmptiedOnlyOnRequest` |
| W560 | [A killed feed loaded a partial copy](loading/l555-follow-order.md) | Fixed | `FeedFilesTest.partialCopyOfAnEarlierReleaseIsNotLoaded` |
| W590 to W594, O595, O596 | [`confirm-cut` made two statements, and named no loss](coordinators/w590-confirm-cut-made-two-statements.md) | Fixed; W593 remains in a cluster of one site | `LossAcceptanceTest`, `MonotonicCutTest`, `BackupTest` |
| W600 | [An upgrade from 0.2.0 or earlier fetched abandoned writes](membership/w600-upgrade-after-an-unrecorded-restore.md) | Fixed | `EarlierReleasesTest.longerLogFromBeforeLoggedRestoresAwaitsTheOperator` |
| W610 to W615 | [Parsers dropped the text that they did not understand](readers/w610-whole-cells.md) | Fixed by [whole-cell grammars](../decisions/whole-cell-grammars.md) | `cell-cases.txt`, in `InputOptionsTest` and `test_cell_cases.py` |
| W616 to W619 | [A check only warned, or another option switched it off](readers/w616-checks-that-only-warned.md) | Fixed | `cell-cases.txt`, `InputOptionsTest.namedColumnsLiftOnlyTheCheckOfUnknownNames` |
| W620 to W622 | [The id 0, ledgers and reused ids](readers/w616-checks-that-only-warned.md) | Refused on evidence; files without any are a limit | `cell-cases.txt`, `ReceiptGrouperTest.idThatIsUsedTwiceIsRefusedAtAnyBufferSize` |
| W631 | [Midnight in another zone gave the previous date](readers/w631-midnight-in-another-zone.md) | Fixed | `cell-cases.txt` |
| W640 to O644 | [Single analyses differed from their definitions](results/w640-w644-single-analyses.md) | Fixed | `AdjustedLiftModelTest`, `TagsTest`, `RuleGeneratorTest.maxPValueIncludesAnEqualValue` |
| W645 to W647 | [Bounds were dropped on the way to the user](results/w645-w647-dropped-bounds.md) | Fixed | `TagsTest.absentSiteWidensEveryCountAndRefutesNoValue`, `trend.test.js` |
| W654 to O658 | [A dropped change, two wide expiries, a changed zone and a failover](clients/w654-o658-clients-and-upgraded-sites.md) | Fixed | `BordermineClientTest`, `LoadContractTest` |
| W662 to W669 | [Checks missed a second notation or a second file](readers/w662-w669-second-notations.md) | Fixed | `cell-cases.txt`, `InputOptionsTest.comparesCellsAcrossFilesOfOneTable` |
| W880 | [`kr-5.00` passed the check for returns](loading/w880-currency-before-the-sign.md) | Fixed | `cell-cases.txt` |
| W905 | [The first file of a new feed had no creation time](loading/l900-inherited-position.md) | Fixed; no release had it | `FeedFilesTest.fileOfAnotherProgramInTheDoneDirectoryIsNotLoaded` |
| W1024, W1026 | [A truncated receipt stays](loading/l1002-last-line-and-copies.md#the-second-independent-test) | Open | Expected to fail: `FeedFilesTest.growthWithoutReplaceTakesBackATruncatedItem`, `shorterSecondTransferKeepsNoTruncatedReceipt` |
| W1027, O1028 | [`EUR -5.00` in `Price EUR` counted as a sale, and `CC-100` beside `CC200` is refused](loading/w1000-column-decides-the-sign.md) | W1027 fixed for 18 currencies, O1028 open | `cell-cases.txt`; expected to fail: `FeedFilesTest.codesWithAndWithoutAHyphenAreNoReturns` |
| W1000, O904, O1006 | [`Q-5` counted as a sale, and `FR-01` was refused](loading/w1000-column-decides-the-sign.md) | Fixed | `cell-cases.txt` |
| W1200 | [An erased receipt returned after a rollback](security/w1200-erasure-after-a-rollback.md) | Fixed | `ErasureTest.recordAlsoHasTheKeyOfTheReleaseBefore` |
| L185 | [An upgrade accepted a loss that no operator had accepted](membership/l185-upgrade-accepts-a-loss.md) | Fixed | `EarlierReleasesTest.writeThatOnlyASpareOfAnEarlierEpochHoldsIsFetched` |
| L274 | [`erase` could not spare the other receipts with a reused number](loading/l274-erasure-of-reused-numbers.md) | Fixed by date options | `ErasureTest.keepsTheReceiptsOfOtherDatesThanTheNamedOnes` |
| O140, O186 | [`replace-node` of a spare and `restore-site` succeeded without their effect](tests/t10-weaker-after-site-epochs.md) | Fixed | `LostNodeTest`, `SpareRecoveryTest` |
| W34 | [Corrupt generation files committed an unacknowledged record](sites/w34-corrupt-generation-commits-tail.md) | Fixed | `SpareTest.corruptGenerationFilesDoNotCommitTheTailOfAFormerPrimary` |
| W35 | [An edited file beside an unchanged one counted twice](loading/w35-edited-file-beside-unchanged.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| W36 | [Separate tables counted again](loading/w36-separate-tables-count-again.md) | Fixed | `SnapshotLoadingTest.separateTablesKeepReceiptsWithOneId` |
| W37 | [A partition that an earlier release had loaded counted again](loading/w37-partition-after-upgrade.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W38 | [The removal of direction marks split an item across the upgrade](loading/w38-formatting-across-upgrade.md) | Fixed | `ReceiptLoadingTest.itemStoredWithDirectionMarksStaysOneItem` |
| W39 | [An undated copy beside its dated file counted twice](loading/w39-undated-beside-dated.md) | Fixed | `ReceiptLoadingTest.undatedCopyBesideItsDatedFileIsRefused` |
| W40 | [A file that was removed twice was inserted again](loading/w40-twice-replaced-file.md) | Gone | `OverwriteTest.removedBasketsAreNeverReportedAsPresent` |
| W41 | [`--additional` still repeated unchanged files](loading/w41-additional-repeats-files.md) | Gone | `SnapshotLoadingTest.filesOfADirectoryAreOneSnapshotHoweverTheyAreNamed` |
| W42 | [A printed NumPy array with a missing value was misread](readers/w42-numpy-missing-values.md) | Fixed | `InputOptionsTest` |
| W43, W45 | [A clock that was wrong at the start misdated batches after its correction](clocks/w43-corrected-clocks.md) | Fixed | `AutomaticWindowTest.clockThatWasWrongAtTheStartMisdatesNoBatchWithoutAWindow` |
| W44 | [An old coordinator disk answered from a site's abandoned history](membership/w44-old-coordinator-disk-after-restore.md) | Fixed | `LostHistoryTest.oldCoordinatorDiskAnswersNothingFromTheHistoryBeforeARestore` |
| W46 | [Files below `year=/month=/day=` got the day of their arrival](readers/w46-numeric-date-partitions.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W47 | [Any absent site disabled the check for lists of items](results/w47-item-lists-during-outage.md) | Fixed | `ItemSpellingsTest` |
| W49 | [A directory of small files counted twice](loading/w49-directory-of-small-files.md) | Gone | `SnapshotLoadingTest.filesOfADirectoryAreOneSnapshotHoweverTheyAreNamed` |
| W50 | [A loaded prefix counted twice beside its appended version](loading/w50-loaded-prefix.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| W51 | [Removed files returned with `--additional`](loading/w51-removed-files-return.md) | Gone | `OverwriteTest.removedBasketsAreNeverReportedAsPresent` |
| W52 | [A former copy made a superseded process serve again](membership/w52-former-copy-undoes-supersession.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `ReplacedMachineTest.copyThatASpareReplacedUnheardGivesNoOutdatedAnswer` |
| W53 | [`status` showed a lower cut while a site was uncertain](queries/w53-uncertain-status-cut.md) | Fixed | `MonotonicCutTest.statusAndWatchNameTheUncertainSite` |
| W54 | [Small files counted twice if new ones sorted between them](loading/w54-interleaved-small-files.md) | Gone | `SnapshotLoadingTest.filesOfADirectoryAreOneSnapshotHoweverTheyAreNamed` |
| W55 | [The files of a directory that 0.3.0 loaded counted twice beside a new file](loading/w55-listed-files-of-one-batch.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W56 | [A clock reading of 0.3.0 misdated batches after the upgrade](clocks/w56-earlier-clock-reading.md) | Fixed | `AutomaticWindowTest.wrongReadingOfAnEarlierReleaseMisdatesNoBatch` |
| W57 | [Other names of numeric dates were ignored](readers/w57-other-numeric-dates.md) | Fixed | `InputOptionsTest.numericDateWithoutRoleNeedsAnOption` |
| W58 | [`--saved` read a list of items as one item](results/w58-saved-item-lists.md) | Fixed | `CommandArgumentsTest.refusesAmbiguousArguments` |
| W59 | [Python stripped a line separator that `ingest` keeps](readers/w59-python-line-separators.md) | Fixed | `test_line_separator_is_read_as_by_ingest`, `test_frame_gives_the_counts_of_ingest` |
| W63 | [A loaded file counted twice below a date directory](readers/w63-file-below-date-directory.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W64 | [The advised `--replace-dates` counted a directory twice after the upgrade](loading/w64-advised-replacement.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W65 | [Appended baskets joined another file's source and counted twice](loading/w65-appended-baskets-source.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| W66 | [Removed files returned when their directory gained a file](loading/w66-removed-files-with-new-file.md) | Gone | `OverwriteTest.removedBasketsAreNeverReportedAsPresent` |
| W67 | [A directory's small source counted twice under another name](loading/w67-small-source-of-directory.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| W68 | [`--replace-dates` repeated a file that was loaded undated](loading/w68-replacement-of-undated-file.md) | Gone | `SnapshotLoadingTest.undatedFileIsRefusedWithAWindowOrBesideDates` |
| W73 | [The clients replaced a correctly spelled item](loading/w73-stored-spelling-replaced.md) | Fixed | `ItemSpellingsTest.replacesOnlyASpellingThatIsProvedAbsent` |
| W74 | [Unix times and serials in unused columns were ignored](readers/w74-other-date-spellings.md) | Gone | `InputOptionsTest.readsOrRefusesTable` |
| W75 | [Receipts at 24:00 counted twice after the upgrade](loading/w75-hour-24-after-upgrade.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W87 | [Plain ids counted again beside ids with marks](loading/w87-plain-ids-beside-marked-ids.md) | Fixed | `ReceiptLoadingTest.idThatATillStoredWithDirectionMarksCountsOnce` |
| W97 | [Concurrent loads of two spellings of an id counted twice](loading/w97-concurrent-id-spellings.md) | Fixed | `ReceiptLoadingTest.concurrentLoadOfTheSameReceiptsCountsOnce` |
| W107 | [A coordinator's old configuration lacked the spare](membership/l55-configuration-without-the-spare.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `OutdatedDiskTest.spareIsNotAdmittedWhileACopyIsIsolated` |
| W122 | [A time in a receipt id has another text in each reader](loading/w122-time-in-receipt-id.md) | Gone | `ReceiptLoadingTest.otherSpellingOfATimeCountsOnce` |
| W123 | [Expiring a superseded replacement let removed receipts return](loading/w123-superseded-replacement.md) | Fixed | `DateReplacementTest.lastReplacementKeepsTheOriginalOutdated` |
| W124 | [Receipts of small undated batches counted twice](loading/w124-small-undated-batches.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| W125 | [A refused undated load inserted its new ids](loading/w125-refused-undated-night.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| W131 | [An old primary that reported first paired with its replaced replica](membership/w131-primary-reports-first.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `OutdatedDiskTest.primaryDoesNotVouchForTheReplacedCopy` |
| W76 | [A view whose type was in capitals was ignored](results/w76-view-type-in-capitals.md) | Fixed | `SavedResultsTest.describesTheViewTypeInLowerCase` |
| W80, W81 | [A replaced process answered beside the current copies](membership/w80-w81-concurrent-processes.md) | Fixed | `ConcurrentProcessesTest` |
| W82 | [`status` counted an infrequent itemset after a site returned](queries/w82-status-counts-upper-bound.md) | Fixed | `OutdatedCountsTest.statusDoesNotCountAnUpperBoundAfterASiteReturns` |
| W79 | [A watch missed its loss of exactness](queries/w79-watch-loss-of-exactness.md) | Fixed | `OutdatedCountsTest.watchReportsItsLossOfExactnessWhileASiteIsUnreachable` |
| W86, W95 | [A former coordinator disk answered from an outdated catalog](coordinators/w86-former-disk-outdated-catalog.md) | Fixed | `LostChangesTest` |
| W84 | [A large part of an undated load counted twice](loading/w84-reordered-part.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| W85 | [`--replace-dates` repeated an edited file of another date](loading/w85-replacement-by-edited-file.md) | A limit | `SnapshotLoadingTest` |
| W91 | [A dated load counted twice beside a concurrent undated one](loading/w91-overtaken-dated-load.md) | Gone | `SpreadTest.spreadLoadThatACopyOvertakesSendsNoBasket` |
| W94 | [Python's `day_start` moved dates without a time to the previous day](loading/w94-python-day-start.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| W101 | [`--day-start` misdated a table with separate date and time columns](readers/w101-day-start-time-column.md) | Gone | `InputOptionsTest.readsOrRefusesTable` |
| W102 | [One wrong clock misdated Python's undated receipts after a takeover](clocks/w102-lookup-date-after-takeover.md) | Gone with the lookup | None |
| W104 | [An old disk and bundle gave answers without an added site](membership/w104-old-configuration-omits-site.md) | Fixed | `LostChangesTest.oldConfigurationWithoutAnAddedSiteStopsAnswers`, `LostChangesTest.oldConfigurationStopsAnswersAfterMoreRetirementsThanAdditions` |
| W105 | [A waiting query answered from the lost catalog](coordinators/w105-request-keeps-lost-catalog.md) | Fixed | `RepeatedChangeTest` |
| W92 | [A dated reload counted twice if either load used Python](loading/w92-python-dated-reload.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| W93 | [A correction of every receipt hid an undated load](loading/w93-correction-hid-undated-load.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| W103 | [`--replace-dates` with `--batch-id` skipped the check of other dates](loading/w103-replacement-with-batch-id.md) | Gone | `SpreadTest.spreadLoadThatACopyOvertakesSendsNoBasket` |
| W109 | [After `--spread`, the advised replacement counted baskets twice](loading/w109-replacement-after-spread.md) | Gone | `SpreadTest.correctionOfSpreadReceiptsWithoutSpreadIsRefused` |
| W133 | [A correction of spread receipts added copies](loading/w133-correction-of-spread-receipts.md) | Gone | `SpreadTest.correctionOfSpreadReceiptsWithoutSpreadIsRefused` |
| W136 | [An export counted again with a till column, padded ids or another time zone](loading/l65-o128-explicit-keys.md) | Fixed | `ReceiptLoadingTest.exportWithAnAddedTillColumnIsRefused`, `paddedIdsCountOnce`, `DayRulesTest.exportWithAnotherTimeZoneIsRefused` |
| W137 | [A sale counted after its void](loading/l65-o128-explicit-keys.md) | Fixed | `ReceiptLoadingTest.voidBeforeItsSaleKeepsTheSaleOut`, `test_void_before_its_sale_holds` |
| W138 | [A removed receipt returned with its file](loading/l65-o128-explicit-keys.md) | Fixed | `ReceiptLoadingTest.receiptThatATillHasRemovedDoesNotReturnWithItsFile`, `voidWithAWrongDateIsReported` |
| W110 | [A Parquet duration named `timestamp` became the date column](readers/w110-duration-as-date-column.md) | Fixed | `InputOptionsTest.readsPandasPeriodsAndRefusesDurationsAsDates` |
| W111 | [A time zone west of UTC moved dates that are padded with UTC midnight](readers/w111-time-zone-padded-dates.md) | Gone | `InputOptionsTest.readsOrRefusesTable` |
| W112 | [The date options were ignored when an unused column was compared with `--date`](readers/w112-options-for-unused-dates.md) | Gone | `InputOptionsTest` |
| W126 | [A basket column silently lost its role as the date or site](readers/w126-date-in-basket-column.md) | Gone | `InputOptionsTest.readsOrRefusesTable` |
| W127 | [A `date=` or `store=` directory was ignored unless the given path had it](readers/w127-partition-relative-path.md) | Gone: no clock gives a date | `InputOptionsTest` |
| W128 | [Python ignored dates and sites in a frame's index](readers/w128-python-index-ignored.md) | Fixed | `test_unnamed_index_level_is_refused`, `test_baskets_with_an_index_of_dates_or_sites_are_refused` |
| W129 | [`ingest` ignored an unused column of pandas periods](readers/w129-parquet-period.md) | Gone | `InputOptionsTest.readsPandasPeriodsAndRefusesDurationsAsDates` |
| W134 | [Dates and sites in a basket column or index are not always recognized](readers/w134-unrecognized-keys.md) | Gone: no clock gives a date | `InputOptionsTest.readsOrRefusesTable` |
| W135 | [The advice of three refusals counted receipts twice](readers/w135-advice-counted-twice.md) | Gone | `InputOptionsTest.readsPandasPeriodsAndRefusesDurationsAsDates` |
| L66 | [Sales with negative quantities were skipped](readers/l66-w139-w142-export-layouts.md) | Fixed | `InputOptionsTest.readsOrRefusesTable`, `test_negative_sales_empty_no_date` |
| W147, W148 | [An adopted file counted again under a new source, and an export with the other column option](loading/w147-w148-unstated-keys.md) | Fixed | `LoadContractTest.newSourceNeedsAdditionalBesideAdoptedBasketsWithoutIds`, `DayRulesTest.exportIsRefusedWithTheOtherColumnOption` |
| O134, W190, O190 | [Three records that store no basket changed what a partition accepts](loading/o134-w190-effects-without-baskets.md) | Fixed | `LoadContractTest.overwriteLeavesDatesWithoutBasketsOpenToEveryKind`, `uncommittedPartChangesNoDayRule`, `adoptionKeepsPaddedIdsOfTillsApart` |
| W139-W141 | [A status in the first row, attached quantities and placeholder ids](readers/l66-w139-w142-export-layouts.md) | Fixed | `InputOptionsTest.readsOrRefusesTable` |
| W142, W146 | [Zoneless INT96 timestamps, and a short Parquet read](readers/l66-w139-w142-export-layouts.md) | Fixed | `InputOptionsTest.int96TimestampWithoutZoneIsLocal`, `BasketReaderTest.rejectsParquetFileWithFewerRowsThanItsFooterStates`, `test_zoneless_int96_timestamp_is_local` |
| O127, O130 | [Wrong advice, long Zstandard windows and oversized HTTP headers](readers/l66-w139-w142-export-layouts.md) | Fixed | `InputOptionsTest.readsOrRefusesTable`, `BasketReaderTest.readsZstandardFrameWithTheLargestWindow`, `HttpServerTest.oversizedOrMalformedRequestGetsJsonError`, `test_concurrent_sites_reuse_their_connections` |
| W130 | [A `float32` return did not cancel its sales](readers/w130-float32-quantities.md) | Fixed | `InputOptionsTest.readsPandasPeriodsAndRefusesDurationsAsDates` |
| S1 | [Idle connections without a token ended a site](security/s1-idle-connections.md) | Fixed | `HttpServerTest.closesOldestUnusedConnectionsAtTheLimit` |
| S2 | [Staged baskets permitted a small scope](security/s2-staged-baskets.md) | Fixed | `CorrectionCountingTest.stagedBasketsAreOnNoDate` |
| S3 | [The audit log omitted fields](security/s3-audit-fields.md) | Fixed | `AuditLogTest.paddingHidesNoOtherField` |
| S4, S6 | [Differences of exact answers](security/s4-s6-differences.md) | Open; unavoidable | `DifferencingTest.knownBugTwoScopesRevealNoSmallCount`; expected to fail: `DifferencingTest` |
| S5 | [Saved scopes, and the rotation of the audit log](security/s5-saved-scopes-and-audit.md) | Fixed | `ScopeDisclosureTest.hidesASavedResultWhoseScopeAnAnalystMayNotUse` |
| S7 | [A revoked site accepted its revoked token](security/s7-revoked-site-token.md) | Fixed | `MutualTlsTest.revokedPeerReceivesTheListAndDeliversNoMessage` |
| S8 | [The former host of a spare kept copying baskets](security/s8-former-spare-host.md) | Fixed | `NodeMoveTest.formerHostOfASpareCopiesNothing` |
| S9 | [Back opens a signed-in console after Sign out](console/s9-console-sign-out.md) | Fixed | `sign-out.test.js` |
| S10 | [An upper bound revealed a masked count](security/s10-upper-bound.md) | Fixed | `DisclosureTest.boundsBesideAnAbsentSiteRevealNoSmallCount` |
| S11 | [`revoke --keep-newest` revoked the certificate in use](security/s11-keep-newest-after-return.md) | Fixed | `ClusterInitTest.processThatReturnsToAHostHasTheNewestCertificate` |
| S12 | [A restored deployment directory undid a revocation](security/s12-restored-authority.md) | Fixed | `MutualTlsTest.listOfARestoredAuthorityUndoesNoRevocation` |
| S13 | [A saved scope was checked against later baskets](security/s13-scope-at-the-cut.md) | Fixed | `DisclosureTest.savedScopeIsCheckedAtTheCutOfItsAnswer` |
| S14 | [A bad key file blocked revocations](security/s14-bad-key-file.md) | Fixed | `MutualTlsTest.partlyCopiedKeyFileDelaysNoRevocation` |
| S15 | [`revoke --keep-newest` ignored a serial number](security/s15-keep-newest-serial.md) | Fixed | `ClusterInitTest.keepNewestRevokesAGivenSerialNumber` |
| S16 | [Back restored the token through a page without the console](console/s16-token-after-other-page.md) | Fixed | `sign-out.test.js` |
| S17 | [An analyst saw counts from before the check of the scope](security/s17-earlier-counts.md) | Fixed | `DisclosureTest.earlierCountsOfAnAbsentSiteIsolateNoBasket` |
| S19 | [Clients sent their token to a revoked server](security/s19-client-revocations.md) | Fixed | `ClusterInitTest.clientSkipsACoordinatorWithARevokedCertificate` |
| S20 | [A restored authority could not revoke a later token](security/s20-unlisted-serial-number.md) | Fixed | `ClusterInitTest.restoredAuthorityRevokesALaterToken` |
| S21 | [Back restored the token through an error page](console/s21-token-after-error-page.md) | Fixed | `sign-out.test.js` |
| S22 | [The lookup of overlaps revealed baskets](security/s22-overlap-lookup-reveals-baskets.md) | Gone | None: the endpoint is deleted |
| S23 | [The bound of an included item revealed its masked count](security/s23-included-item-bound.md) | Fixed | `DisclosureTest.boundOfAnIncludedItemRevealsNoSmallCountOfAnAbsentSite` |
| S24 | [An analyst's answer inherited the rows of a withheld one](security/s24-inherited-rows.md) | Fixed | `DisclosureTest.rowsOfALowerThresholdDoNotReachAnalystsThroughALaterAnswer` |
| S25 | [An administrator's result id opened a refused scope](security/s25-retained-result-scope.md) | Fixed | `DisclosureTest.resultIdOfAnAdministratorOpensOnlyAPermittedScope` |
| S26 | [A restored or empty list undid revocations at clients](security/s26-client-revocation-list.md) | Fixed; a restore needs a manual step | `ClusterInitTest.truncatedRevocationListIsRefusedUntilItsNodeHasRepairedIt` |
| S27 | [An old bundle lowered `minDisclosedCount`](security/s27-outdated-disclosure.md) | Fixed by [replicated marks](../decisions/replicated-marks.md) | `OutdatedBundleTest` |
| S28 | [A former leader kept the `minDisclosedCount` of its last term](security/s28-former-leader-old-value.md) | Fixed | `OutdatedBundleTest.formerLeaderAppliesALaterRaiseToItsRetainedResult` |
| S180 | [One site group with a tag isolated three baskets](security/s180-site-group-with-a-tag.md) | Fixed | `ScopeIsolationTest.oneSiteGroupWithATagIsolatesNoSmallCells` |
| S181, S182 | [Groups and errors named the tag of one basket, and a support exceeded 1](security/s181-s183-rare-tag-values.md) | Fixed | `TagsTest.analystSeesASmallGroupOnlyWithItsNeighbor`, `supportOfAMaskedGroupIsAtMostOne` |
| S183 | [Refusals reveal a rare tag value](security/s181-s183-rare-tag-values.md) | Fixed | `ScopeIsolationTest.noOutcomeDependsOnTheValueOfASmallCell`, `TagsTest.refusalsRevealNoTagOfOneBasket` |
| S184 | [An item group reveals the basket of a rare item](security/s184-item-group-with-a-rare-item.md) | Fixed | `TagsTest.itemGroupRevealsNoBasket` |
| S270 | [`ingest --follow` logged baskets](security/s270-follow-logs-baskets.md) | Fixed | `DirectoryFeedTest.logHasNoBasket` |
| S271-S273 | [`erase` left a receipt, a load restored it, and a backup kept it](security/s271-erasure-misses-ids.md) | Fixed | `ErasureTest` |
| S400, O401 | [`erase` took the last of two equal field names, and did not say how many receipts it erased](../measurements/closing-review.md#fixes) | Fixed | `ErasureTest.repeatedFieldNameErasesNothing`, `ErasureTest.failureNamesTheDatesThatWereErased`, `EraseOutputTest` |
| S310-S312 | [The adjusted lift and packed trees showed small counts](security/s310-s312-new-analyses.md) | Fixed | `SavedMeasuresTest`, `AdjustedLiftTest.maskedResultDependsOnNoSmallTotal`, `TreeResultTest.lowerBoundsBetweenTheExtremesAreMasked` |
| S527 | [An erased receipt returned with other padding](loading/l526-receipt-keys.md) | Fixed | `ErasureTest.erasesAndKeepsOutEveryPaddingOfATillsId` |
| S530 | [An id erased without names returned with them](loading/l526-receipt-keys.md) | Fixed | `ErasureTest.receiptErasedWithoutFieldNamesRefusesALoadUntilAnErasureNamesThem` |
| S569 | [The feed logged whole receipts](loading/c563-ingest-blames-the-file.md) | Fixed | `DirectoryFeedTest.refusalInTheLogHasNoBasket` |
| S651 to S653 | [The audit log missed requests, and `status` showed masked sizes](security/s651-s653-audit-log-and-status.md) | Fixed | `AuditLogTest`, `ScopeDisclosureTest.statusOmitsTheSizesBelowTheMask` |
| S661 | [A node with an expired certificate kept its connections](security/s661-expired-certificate.md) | Fixed | `MutualTlsTest.closesAnOpenConnectionWhenItsCertificateExpires` |
| S700 | [An absent site gives away the baskets of its pool](security/s700-absent-sites-and-saved-scopes.md) | Fixed | `OutageDisclosureTest`, `ScopeIsolationTest.answersOfAllOutages*` |
| S701 | [Saved scopes outlive a rise of `minDisclosedCount`](security/s700-absent-sites-and-saved-scopes.md) | Fixed | `OutageDisclosureTest.raisedSettingHidesTheResultsOfScopesThatItRefuses` |
| S702, S703 | [An absent site unmasked a grouped count, or escaped the check of tags](security/s700-absent-sites-and-saved-scopes.md) | Fixed | `AbsentSiteDisclosureTest` |
| S704, S705 | [A returning node was ready with erased items](security/s704-files-that-erase-misses.md) | Fixed | `ErasureReadinessTest` |
| S706 | [`erase` missed what a killed `restore` had left](security/s704-files-that-erase-misses.md) | Fixed | `EraseCommandTest.itemsLeaveAnswersFilesAndLaterBackups` |
| S707, S710 | [Sites received the administrator token, and an ingestion token purged](security/s707-excess-authority.md) | Fixed | `SiteAuthorityTest` |
| S708, S709, O723 | [Browsers' trust, retired machines, and a truncated `revoked.pem`](security/s707-excess-authority.md) | Fixed | `DeploymentAccessTest` |
| S1201 | [A running client keeps the revocation list of its start](security/s707-excess-authority.md) | Open | `ClusterInitTest.knownBugRunningClientSkipsACoordinatorThatIsRevokedLater` |
| S1202 | [`erase` missed an expired batch that only a peer held](security/s1202-batch-that-only-a-peer-holds.md) | Fixed | `ErasureTest.receiptThatOnlyTheReplicaStillHoldsIsRemovedButNotKeptOut` |
| S1160 to S1166, S1170 | [Analysts' replies depended on inputs that no check covered](security/s1160-unchecked-inputs.md) | Fixed | `AbsentSiteDisclosureTest`, `ScopeDisclosureTest`, `ScopeIsolationTest`, `AnswerBasisTest` |
| S1167 | [An outage with one tag, minus counts with two, is a basket](security/s1160-unchecked-inputs.md) | Open | Expected to fail: `ScopeIsolationTest.outageOfOneTagDoesNotDivideThePoolOfSeveral` |
| S1168 | [An administrator's `topK` threshold shows a count of another scope](security/s1160-unchecked-inputs.md) | Open | Expected to fail: `ScopeDisclosureTest.topKResultOfAnAdministratorShowsNoCountOfAnUncheckedTier` |
| S1169 | [The width of a query's row shows an absent site's small count](security/s1160-unchecked-inputs.md) | Open | Expected to fail: `OutageDisclosureTest.widthOfARowShowsNoSmallCountOfAnAbsentSite` |
| C1 | [Outdated or partial counts refused a query, or kept it from ending](queries/c1-outdated-counts.md) | Fixed | `OutdatedCountsTest` |
| C2 | [Concurrent scoped queries ended the leader](queries/c2-concurrent-scoped-builds.md) | Fixed | `TierMemoryTest.concurrentScopedQueriesShareTheMemoryOfTheCoordinator` |
| C2 | [A node ended without logging why](coordinators/c2-halt-without-cause.md) | Fixed | `CrashHandlerTest` |
| C3 | [One listing of saved results ended each leader in turn](results/c3-saved-result-listing.md) | Fixed | `RequestMemoryTest.listingHoldsOneDescriptionAtATime` |
| C4 | [Catalog downloads, page filters and waiting queries exhausted the leader's heap](results/c4-request-memory.md) | Fixed | `RequestMemoryTest` |
| C5 | [A slow site with a backlog blocked warm queries](queries/c5-slow-site-with-backlog.md) | Fixed | `OutdatedCountsTest.slowSiteWithABulkLoadIsHeldAndNamed` |
| C6 | [With a site paused or off, a promised exact answer never came](queries/c6-blocked-exact-answers.md) | A converged answer is sent; the exact one's wait is a [limit](../decisions/late-sites.md#limits) | `IncrementalWorkTest.watchFollowsSummariesBeforeARefreshAndQueriesNameCountedCuts`, `OutdatedCountsTest.cutOfAnotherAnswerGivesAConvergedAndThenTheExactAnswer`; expected to fail: `cutOfAnotherAnswerDoesNotBlockTheExactAnswer` |
| C7 | [An unreadable sector was never repaired, and an empty batch blocked queries](sites/c7-site-unreadable-sector.md) | Fixed | `RecoveryTest.unreadableSectorIsRepaired` |
| C7 | [An unreadable sector stopped a coordinator](coordinators/c7-unreadable-coordinator-files.md) | Fixed | `SingleDiskErrorTest` |
| C8 | [Revisions of expired batches exhausted a site's heap](sites/c8-expired-revisions.md) | Fixed | `LogStoreTest.revisionsOfAnExpiredBatchLeaveTheHeap` |
| C9 | [A long `exclude` list blocked other clients](results/c9-long-exclude-list.md) | Fixed | `ItemsetFilterTest.longExcludeListTakesLinearTime` |
| C9 | [Stalled uploads excluded all other writers](sites/c9-stalled-uploads.md) | Fixed | `BatchReaderTest.stalledUploadLosesItsMemoryToAnotherBatch` |
| C10 | [One paused process stalled `ingest` at healthy sites](membership/c10-paused-primary.md) | Fixed | `BordermineClientTest.largeWriteFailsOverFromPausedNode` |
| C11 | [Growth without a shown bound](sites/c11-growth.md) | Open in one part; the others not reproduced | `LateSitesTest`; expected to fail: `LogBaseTest.correctedBatchKeepsNoLaterRecords` |
| C12 | [A burst of handshakes never ended, and large results filled the reserve](coordinators/c12-handshakes-and-reserve.md) | Fixed; timeouts at scale not examined | `MutualTlsTest.refusesHandshakesBeyondTheQueueAndCompletesTheOthers` |
| C13 | [Lowering the threshold step by step ended a site](sites/c13-lowered-thresholds.md) | Fixed | `TierMemoryTest.loweredThresholdsStayWithinTheCapacityOfASite` |
| C14 | [A leader with a full or stalled disk stayed](coordinators/c14-leader-disk.md) | Fixed | `LeaderDiskTest`, `CopyFailoverTest.fullCopiesAnswerAfterTheCoordinatorRestartsDuringAReplacement`, `CopyFailoverTest.fullCopiesAnswerAfterALostSpareIsReplaced` |
| C15 | [A former host hid a death, and a lost spare stopped a site](membership/c15-former-host-and-lost-spare.md) | Fixed | `NodeMoveTest` |
| C16 | [Three console tabs hang while a site is down](console/c16-console-connections.md) | Fixed | `absent-sites.test.js` |
| C17 | [A query of some sites looped after a bulk load](queries/c17-fork-after-bulk-load.md) | Fixed | `OutdatedCountsTest.siteSetIsAnsweredAfterABulkLoadThatItsParentLacks` |
| C18 | [A slow site with a long history blocked a cold query](queries/c18-slow-site-with-long-history.md) | Fixed | `OutdatedCountsTest.buildWaitsForASlowSiteWithALongHistory` |
| C19 | [A query of some sites looped at the size limit](queries/c19-fork-at-the-size-limit.md) | Fixed | `OutdatedCountsTest.siteSetIsAnsweredAlthoughTheCountsOfItsParentExceedTheLimit` |
| C210 | [A deep query waited for a slow site that had missed a step](queries/c210-late-site-after-a-step.md) | Fixed | `LateSitesTest.lateSiteWithALoadMayLagAfterAStepThatItHasMissed` |
| C20 | [A slow link between the nodes of a site stopped its writes](queries/c20-slow-link.md) | Fixed | `SlowLinkTest` |
| C21 | [A leader with blocked writes, or at a quota, stayed](coordinators/c21-blocked-leader-writes.md) | Fixed | `LeaderDiskTest.idleLeaderWhoseWritesBlockOrFailLeavesAndReturns` |
| C22 | [A leader at its disk quota refused all queries](coordinators/c22-leader-quota.md) | Fixed | None: documents only |
| C23 | [A deleted shared-memory directory blocked all queries](sites/c23-deleted-shared-memory.md) | Fixed | `SharedMemoryTest` |
| C24 | [A cluster of 0.2.0 never became ready after an upgrade without a reboot](membership/c24-upgrade-without-reboot.md) | Fixed | `CutCertaintyTest.runningSitesFenceAWitnessedLogWithoutLeadershipIds` |
| C25 | [An unreadable `identity.json` stopped every start](membership/c25-unreadable-identity.md) | Fixed | `DirectoryIdentityTest` |
| C26 | [A past disk error prevented the replacement of a dead copy](membership/c26-survivor-disk.md) | Fixed | `CopyFailoverTest.survivorWithAFullDiskAnswersAndWritesOnceItHasSpace` |
| C27 | [A refused step blocked the warm queries of its tier](queries/c27-refused-step-blocks-tier.md) | Fixed | `TierMemoryTest.refusedStepDoesNotBlockALaterSmallStep` |
| C28 | [One large plan ends a packed site process](sites/c28-large-plan-in-packed-process.md) | Fixed | `PackedCopiesTest.countsOfAllCopiesFitInTheHeap` |
| C29 | [Bulk loads discard the tier that a slow site needs](queries/c29-bulk-loads-with-slow-site.md) | Fixed | `OutdatedCountsTest.bulkLoadsKeepTheTierThatASlowSiteNeeds` |
| C30 | [A removed spare undid its removal and stopped the site](membership/c30-removed-spare-epoch.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `RemovedSpareTest.removedSpareDoesNotImposeItsEpoch` |
| C31 | [Reloading the date of a corrupt batch stopped exact answers](sites/c31-replaced-corrupt-batch.md) | Fixed | `RecoveryTest.corruptBatchOfAReplacedDateCountsAsReclaimed` |
| C32 | [The itemsets of expired baskets refused a query](queries/c32-obsolete-itemsets.md) | Fixed | `TierMemoryTest.obsoleteItemsetsDoNotRefuseAQuery` |
| C33 | [A Python program aborted at its exit](clients/c33-python-abort-at-exit.md) | Fixed | `test_arrow_threads.py` |
| C34 | [A cache held the values of collected keys](results/c34-weak-cache-values.md) | Fixed | `WeakCacheTest.releasesTheValueOfACollectedKeyWithoutAnotherCall` |
| C39 | [Retiring a packed site as printed stopped its other sites at a restart](membership/c39-packed-retirement.md) | Fixed | None: documents only |
| C41 | [A replaced spare returned with its epoch and stopped the site](membership/c41-replaced-spare-epoch.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `RemovedSpareTest.spareThatIsRemovedBesideASilentSpareDoesNotImposeItsEpoch` |
| C40 | [The scans of several threads exhausted the heap](sites/c40-scan-threads-exhaust-heap.md) | Fixed | `MatchBufferTest`, `ScanSchedulerTest.smallHeapLimitsTheScanThreads` |
| C42 | [`restore-site` had no effect while an aggregator knew a higher epoch](membership/c42-aggregator-epoch-defeats-restore.md) | Fixed | `LostHistoryTest.oneRestoreAbandonsAHigherEpochThatOnlyAnAggregatorKnows`, `LostHistoryTest.aggregatorThatReturnsAfterARestoreDoesNotStopTheSite` |
| C43 | [A truncated `revoked.pem` stopped the node's next start](security/c43-truncated-revocation-list.md) | Fixed | `ClusterInitTest.truncatedRevocationListIsRefusedUntilItsNodeHasRepairedIt` |
| C44 | [A coordinator never rejoined after a pause of a minute](coordinators/c44-closed-raft-server.md) | Fixed | `LeaderDiskTest.coordinatorWhoseIdleServerHasClosedItselfRejoins` |
| C45 | [A copy's own delayed heartbeat withdrew it](membership/c45-delayed-heartbeat-of-a-former-process.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `ReplacedMachineTest.delayedHeartbeatOfAFormerProcessWithdrawsNoCopy` |
| C46 | [The old counts of a slow site refused a query whose result fits](queries/c46-refusal-from-lagging-counts.md) | Fixed | `OutdatedCountsTest.refusalWaitsForASlowSiteWhoseChangesMayShrinkTheResult`, `TopKSearchTest.refusalAtAnEarlierCutDoesNotEndTheSearch` |
| C47 | [A default query waits if most of its sites are slow](queries/c47-most-sites-slow.md) | A converged answer is sent; the exact one's wait is a [limit](../decisions/late-sites.md#limits) | `OutdatedCountsTest.twoSlowSitesOfThreeGiveAConvergedAndThenTheExactAnswer`; expected to fail: `twoSlowSitesOfThreeDoNotBlockTheExactAnswer` |
| C51 | [Queries hung after the upgrade of a single coordinator](coordinators/c51-upgraded-queries-hang.md) | Fixed | `UnmarkedLogTest` |
| C52 | [A removed node kept the inquiry about the epoch open](membership/c52-removed-spare-count.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `RemovedSpareTest.copyThatMissedTheRemovalDelaysNoWrite` |
| C53 | [The upgrade steps stopped a site whose spare was off](membership/c53-upgrade-with-stopped-spare.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `RemovedSpareTest.spareIsRemovedAfterAReboot` |
| C54 | [A site process halted when it could not open a socket](sites/c54-socket-cannot-be-opened.md) | Fixed | `TcpNetworkTest.closesAConnectionWhoseSocketCannotBeOpened` |
| C55 | [A replica with slow syncs refused all writes](sites/c55-slow-replica.md) | Fixed | `SlowDiskTest` |
| C56 | [A site stayed frozen if the coordinator died during a replacement](../decisions/site-epochs.md) | Fixed | `FailoverTest.writesResumeWithinFiveSecondsOfLosingAnyMachine` |
| C57 | [A site that awaited its upgrade could not restart or fail over](../decisions/site-epochs.md#upgrade-c57) | Fixed; sites upgrade first | `EarlierReleasesTest` |
| C561 | [A long name stopped the feed at every start](loading/l555-follow-order.md) | Fixed | `FeedFilesTest.namesOfTheGreatestLengthMoveTwice` |
| C563 | [Uploads exhausted the heap of `ingest`](loading/c563-ingest-blames-the-file.md) | Fixed | `SiteRequestsTest` |
| C564, C565 | [A Parquet file killed the JVM, or exhausted its heap](loading/c563-ingest-blames-the-file.md) | Fixed | `ParquetSourceTest`, `StorageFailuresTest.parquetListsAreReadInASmallHeap` |
| C582, L583 | [A spare's commit witness was neither cleared nor heard](membership/c582-commit-witness-of-a-spare.md) | Fixed | `SpareTest.restartedSpareRequiresNoCommitOfAnAbandonedHistory`, `RestoreSimulationTest` |
| C588, O589 | [An earlier erasure kept a restarted node from being ready, and hid other reasons](sites/c588-readiness-after-an-erasure.md) | Fixed | `ErasureRestartTest`, `EraseCommandTest` |
| C599 | [Two running clones counted as one member](membership/c599-cloned-machines.md) | Fixed | `SpareTest.cloneOfARunningCopyStaysOutAndSaysWhy` |
| C601, W602, O603 to O605, L606 | [Repeated commands, and evidence that was too old](coordinators/c601-repeats-and-late-evidence.md) | Fixed; L606 has no test | `RepeatedCommandTest`, `LossAcceptanceTest`, `SiteBackupTest` |
| C648 to C650 | [Many distinct items ended a node at every start](sites/c648-c650-uncharged-items.md) | Fixed | `SiteRoutesTest`, `RareItemsHeapTest` |
| C659 | [A packed process refused its own directory](membership/c659-packed-directory.md) | Fixed | `DirectoryIdentityTest.retiredSiteReturnsToItsDirectory` |
| C660 | [An erasure wrote an unreadable record](sites/c660-oversized-erasure-record.md) | Fixed | `ErasureTest.removesMoreVersionsThanOneRecordCanName` |
| C670 | [Queries that waited for an absent site exhausted the coordinator's heap](results/c670-c674-coordinator-heap.md) | Fixed | `WaitingQueryMemoryTest` |
| C671 | [Stalled readers exhausted it](results/c670-c674-coordinator-heap.md) | Fixed | `AnswerMemoryTest.stalledStreamsRetainOneSnapshotAndStillGetAnExactAnswer` |
| C672 | [Concurrent first pages exhausted it](results/c670-c674-coordinator-heap.md) | Fixed | `ResultStoreTest.concurrentFirstPagesWaitForTheMemoryOfTheirSnapshots` |
| C673 | [NDJSON downloads of long names exhausted it](results/c670-c674-coordinator-heap.md) | Fixed | `ResultStoreTest.downloadOfLongNamesEncodesNoMoreAheadThanItReserves` |
| C675 | [A comparison could need more than the heap](results/c670-c674-coordinator-heap.md) | Fixed | `AnswerMemoryTest.comparisonThatExceedsTheHeapIsTooLarge` |
| C699 | [A copy whose disk blocked in `write` was never replaced](sites/c699-blocked-write.md) | Fixed | `DiskMonitorTest.writeThatHasNotReturnedBlocksTheDisk` |
| C740, C741 | [An epoch change waited for a bad disk without a timeout](sites/c740-c741-epoch-change-waits-for-a-bad-disk.md) | Fixed | `BadDiskSimulationTest`, the site's `FailoverTest` |
| C743 | [Blocked checkpoint writes took every scan thread](sites/c743-checkpoint-blocks-a-scan-thread.md) | Fixed | The site's `BorderMaintenanceTest.checkpointBlocksNoScanThread` |
| C744, C745 | [A leader kept leading with disk faults that its probe missed](coordinators/c744-c745-disk-faults-that-the-probe-misses.md) | Fixed | `LeaderDiskTest.leaderWhoseReadsFailLeaves`, `SecuredFailoverTest.leaderThatCannotWriteItsAuditLogIsNotReady` |
| C830 | [A rebuild that failed was repeated without end](queries/c830-endless-rebuild.md) | Fixed | `TierPolicyTest.failedRebuildIsNotRepeatedAtOnce` |
| C860 | [A tier that filled the sites' capacity followed a launch in tiny steps](coordinators/c860-full-sites-end-the-prediction.md) | Fixed | `LaunchTest.tierFarAboveTheSitesCapacityPredictsSupersets`, `.tierAtTheSitesCapacityStillPollsAMargin`, `.saleOfALargeBundleDoesNotEndTheEarlyPollsOfANewItem`, `StepPlannerTest` |
| C861 | [A new leader predicted nothing for a launch in progress](coordinators/c861-successor-forgets-a-launch.md) | Fixed | `LaunchTest.successorPredictsTheSupersetsOfANewItem` |
| C862 | [An idle tier was discarded after packed site processes restarted](coordinators/c862-idle-tier-discarded-after-a-restart.md) | Fixed | `PackedCopiesTest.capacityIncludesTheCopiesThatStartLater` |
| C940 | [The cleaner stopped for followers that could not catch up](coordinators/c940-cleaner-waits-for-followers.md) | Fixed | `CleanerPacingTest` |
| C941 | [Queries below 0.05% time out after large events at 600 sites](coordinators/c941-timeouts-at-the-limits.md) | Open | None; `replay --workload limits` at full size |
| C942 | [A coordinator behind a slow link never copied the reply log](coordinators/c942-fetch-outlasts-its-timeout.md) | Fixed | `FetchLimitTest` |
| C958, O959 | [Two commands in a cluster of mixed releases](membership/c958-mixed-releases.md) | Fixed | `ConfirmStateCommandTest`, `RetiredSiteUpgradeTest` |
| C962, O963 | [The exchange of site tokens stopped loads](security/c962-site-tokens-and-coordinators.md) | Fixed | `SiteTokensTest`, `test_site_tokens.py` |
| C1052 | [The probe of the disk hid a slow log](sites/c1052-probe-hides-a-slow-log.md) | Fixed | `DiskMonitorTest.fastProbesHideNoSlowLog` |
| C1053, C1054 | [Nodes with bad disks abandoned every change of epoch](sites/c1053-stalling-disks-abandon-every-epoch.md) | Fixed | `SlowDiskTest.idleSiteWhoseDisksStallTogetherKeepsItsEpoch` |
| C1100 | [A repeated refresh kept its whole report](sites/c1100-c1108-uncharged-memory-at-sites.md) | Fixed | `PackedCopiesTest.repeatedRefreshesKeepOnlyTheChangesThatFit` |
| C1101 | [A download with `values` exhausted a coordinator's heap](coordinators/c1101-c1107-uncharged-memory-at-the-leader.md) | Fixed | `AnswerMemoryTest.valuesThatExceedTheHeapAreTooLarge` |
| C1102 | [Lookups and their mappings exhausted a site's heap](sites/c1100-c1108-uncharged-memory-at-sites.md) | Fixed | `IdleTierMemoryTest.lookupsWithLargeMappingsRunOneAtATime` |
| C1103 | [The mappings of item groups exhausted a coordinator's heap](coordinators/c1101-c1107-uncharged-memory-at-the-leader.md) | Fixed | `TierMemoryTest.mappingsCountOnceTowardTheScopedBudget` |
| C1104 | [Tags were kept on the heap](sites/c1100-c1108-uncharged-memory-at-sites.md) | Fixed | `SegmentTest.tagsAreStoredOutsideTheHeap` |
| C1105 | [The limit of items ignored the replica's process](sites/c1100-c1108-uncharged-memory-at-sites.md) | Fixed | `SiteRoutesTest.itemsOfOtherSitesInTheProcessOfTheReplicaCountTowardTheLimit` |
| C1106 | [Steps, forks and predictions did not wait for the account](coordinators/c1101-c1107-uncharged-memory-at-the-leader.md) | Fixed | `TierMemoryTest.largeStepWaitsForTheAccountWhileSmallTiersGoOn`, `EngineMemoryTest` |
| C1107 | [The excesses of a refresh are not limited](coordinators/c1101-c1107-uncharged-memory-at-the-leader.md) | Open | expected to fail: `TierMemoryTest.refreshStaysWithinTheAccount` |
| C1108 | [A largest batch is parsed beside a full account](sites/c1100-c1108-uncharged-memory-at-sites.md) | Open | expected to fail: `BatchReaderTest.loneBatchWaitsForAFullAccount` |
| C964 | [A garbage collection during the warm-up halted a coordinator](coordinators/c964-warm-up-loses-its-snapshot.md) | Fixed | None that shows it |
| O1 | [An added spare never took over](membership/o1-added-spare.md) | Fixed | `NodeMoveTest.addedSpareIsReadyOnceItCanReplaceACopy` |
| O2 | [A retired site could not be added again](membership/o2-readded-site.md) | Fixed | `ClusterInitTest` |
| O3 | [The upgrade's `confirm-cut` failed after one more restart](coordinators/o3-confirm-cut-after-restart.md) | Fixed | `UpgradeTest.queriesConvergeUntilTheLastSiteIsUpgraded` |
| O4 | [A bad row in a later file inserted the earlier ones](loading/o4-later-bad-row.md) | Fixed | `SeveralSitesTest.badRowInALaterFileInsertsNothing` |
| O5 | [Python raised built-in exceptions, and `InvalidInputError` after an insert](clients/o5-python-errors.md) | Fixed | `test_errors.py` |
| O6 | [A failed write truncated a linked output, and statuses were wrong](clients/o6-output-and-exit-status.md) | Fixed | `OutputOptionsTest` |
| O7 | [An answer with `include` could not be saved](results/o7-include-answer-save.md) | Fixed | `ResultLabelsTest.answerWhoseSubsetsAreRefusedCanBeSaved` |
| O8 | [An uncertain site delayed queries of other sites](queries/o8-uncertain-site-outside-scope.md) | Fixed | `MonotonicCutTest.absentAddedSiteDelaysOnlyTheScopesThatHaveIt` |
| O9 | [`unlistedUpperBound` rose in a top-k stream](queries/o9-top-k-bound.md) | Fixed | `ConvergedAnswerTest.unlistedBoundOfTopKDoesNotRiseWhenAWideIntervalIsDisplaced` |
| O10 | [A follower called a live result expired](results/o10-follower-expired.md) | Fixed | `ResultLifetimeTest.followerWithoutALeaderDoesNotReportAResultAsExpired` |
| O12 | [Short clean files are refused](readers/o12-clean-files-refused.md) | A stated limit | `BasketReaderTest.rareFirstLineIsBasketIfLaterBasketHasItsItems`, `AmbiguousInputTest` |
| O11 | [Two restarted coordinators wait for the third](coordinators/o11-two-restarted-coordinators.md) | Limit | `ReplicatedStoreTest.twoRestartedMembersWaitForTheThird`, `CoordinatorGroupTest.twoRestartedCoordinatorsNameTheThirdAndAnswerOnceItRuns` |
| O13 | [A `%u` escape, quoted numbers, and a catalog cached under a reused version](readers/o13-lenient-input.md) | Fixed | `ClusterInitTest.namesInvalidSetting` |
| O13 | [A long batch id got 400](loading/o13-long-batch-id.md) | Fixed | `SiteRoutesTest` |
| O13, O20 | [A new view, a comparison without baskets, and Excel text](results/o13-o20-views-comparisons-excel.md) | Fixed | `ResultLabelsTest.savingAgainChangesOnlyTheView` |
| O13 | [The changelog's "reload with `--replace`" was refused for some files](loading/o13-reload-with-replace.md) | Fixed | None: documents only |
| O14 | [Contradictions between the documents](clients/o14-contradictions.md) | Fixed | None: documents only |
| O15 | [A concurrent or interrupted `add-site` blocked exact answers](membership/o15-incomplete-add-site.md) | Fixed | `MembershipCommandsTest.concurrentAndRepeatedCommandsKeepTheFileAndTheProcessesComplete` |
| O16 | [`replace-node` did not work as documented](membership/o16-replace-node.md) | Fixed | `NodeMoveTest` |
| O17 | [Long queries lost their bounds and their retries](queries/o17-long-queries.md) | Fixed | `ResultLifetimeTest.lastAnswerOfAWaitingQueryDoesNotExpire` |
| O17 | [Python did not retry the second failure of a long request](clients/o17-python-retries.md) | Fixed | `test_retries.py` |
| O18 | [A clock outside the certificates' validity stopped writes without a reason](clocks/o18-clock-outside-certificate.md) | Partly fixed | `MutualTlsTest.processWhoseClockContradictsItsCertificateIsRefusedAndNamed`; expected to fail: `CertificateClockTest` |
| O19 | [Nine smaller faults of the console](console/o19-console-small-cases.md) | Fixed | `consistency.test.js` |
| O20 | [A killed backup left raw data, and a site without writes had no backup](sites/o20-backup-leftovers.md) | Fixed | `LogStoreTest.backupDeletesWhatAKilledOneHasLeft` |
| O20 | [Millions of distinct items ended both copies of a site](readers/o20-distinct-items.md) | Fixed | `SiteRoutesTest.newItemsAreRefusedWhileTheWindowHasTooMany` |
| O21 | [`rules` refused required items](results/o21-rules-required-items.md) | Fixed | `CommandArgumentsTest.rulesTakeSeveralRequiredItems` |
| O22 | [Rules expire when their batches are reclaimed](results/o22-reclaimed-subsets.md) | Open; narrowed by [holding expired batches](../decisions/repeated-counting.md) | expected to fail: `ScopeResolutionTest.subsetsAreCountedAfterTheirBatchesAreReclaimed` |
| O23 | [A copy with an empty disk was ready](membership/o23-empty-copy-ready.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `NodeMoveTest.formerSpareWithAnEmptyDiskIsNotReadyBeforeItHasCaughtUp` |
| O24 | [The second failure of an aggregator cut off its sites](membership/o24-shared-aggregator.md) | Fixed | `SiteAvailabilityTest.aggregatorsFailInTurnWithoutCuttingOffASite` |
| O25 | [A nightly dated file was refused after the upgrade](loading/o25-nightly-file-after-upgrade.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| O26 | [A site that was down delayed the others in loads without ids](loading/o26-down-site-delays-loads.md) | Documented | `SpreadTest.spreadLoadNeedsEverySite` |
| O27 | [`expire --source` was refused because of its own batches](loading/o27-expire-own-replacement.md) | Fixed | `ExpireCommandTest.correctionExpiresTogetherWithItsOriginal` |
| O28 | [Clean input that 0.3.0 read was refused](readers/o28-clean-input-newly-refused.md) | Gone: the header decides | `InputOptionsTest.headerDecidesWhetherOtherColumnIsRefused` |
| O29 | [A repeated `replace-node` removed the spare of a busy site](membership/o29-repeated-replacement.md) | Fixed | `NodeMoveTest.repeatedReplacementUnderLoadKeepsTheFormerCopy` |
| O30 | [The second lost spare of a site could not be removed](membership/o30-second-lost-spare.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `RemovedSpareTest.spareThatIsAddedAgainCanBeRemovedAgain` |
| O31 | [A site that an earlier release had retired could not return](membership/o31-reused-ports.md) | Fixed | `NodeMoveTest.retiredSiteReturnsWithOtherPorts` |
| O33 | [`restore-site` succeeded, and the site stayed stopped](membership/o33-restore-epoch.md) | Fixed | `SpareRecoveryTest.oneRestoreSufficesAfterAllDisksLostTheEpoch` |
| O34 | [A moved coordinator stayed unready until its peers restarted](coordinators/o34-moved-coordinator.md) | Fixed | `RecoveryGateTest.movedCoordinatorNamesThePeersThatPollItsFormerAddress` |
| O35 | [One slow download blocked other saved results](results/o35-saved-result-cache.md) | Fixed | `RequestMemoryTest.downloadThatFillsTheCacheDoesNotBlockAnotherSavedResult` |
| O36 | [A short pause of a site hid an administrator's saved result](results/o36-save-during-outage.md) | Fixed | `ScopeDisclosureTest.saveWaitsForTheDatesOfASlowSite` |
| O37 | [An analyst could not name a rare item with a space](results/o37-rare-item-names.md) | Fixed | `ItemSpellingsTest` |
| O38 | [A restarted coordinator waits for an absent site if the other sites have rebooted](coordinators/o38-rebooted-sites-prove-no-disk.md) | Fixed by [replicated marks](../decisions/replicated-marks.md) | `MonotonicCutTest.restartDoesNotWaitForAnAbsentSiteAfterTheOthersHaveRebooted` |
| O39 | [`backup` and `restore` in a copied local directory used the original](sites/o39-backup-in-copied-directory.md) | Fixed | `MembershipCommandsTest.movedClusterKeepsItsDataAndACopyIsRefused` |
| O40 | [A saved result that was corrupt on all three disks kept both followers unready](results/o40-saved-result-corrupt-everywhere.md) | Fixed | `DocumentStoreTest.attachmentThatIsCorruptOnAllDisksKeepsNoCoordinatorUnready` |
| O41 | [`retire-site` with a read-only `credentials/` gave "internal error"](membership/o41-read-only-retirement-marker.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `MembershipCommandsTest.retirementOutlastsRestartsUntilTheSiteIsAddedAgain` |
| O43 | [Files that `--replace-dates` loaded together are refused afterwards](loading/o43-replaced-tables-refused.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| O44 | [A node that moves to a removed spare's host gets the spare's id](membership/o44-move-to-former-host.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `ClusterInitTest.nodeThatMovesToTheHostOfARemovedSpareIsFoundUnderItsFormerId` |
| O45 | [A directory that was renamed to `ID.old` stopped its node](membership/o45-renamed-directory.md) | Fixed | `ClusterInitTest.processDoesNotStartEmptyBesideTheDirectoryOfAnotherId` |
| O46 | [A watch waited for a site without naming it](queries/o46-watch-hides-awaited-site.md) | Fixed | `OutdatedCountsTest.watchOfADateRangeNamesTheSiteWhoseBasketsItAwaits` |
| O47 | [A refused `expire` did not report the batches that it had removed](loading/o47-partial-expiry.md) | Fixed | `LateRequestTest.refusalAfterTheCheckReportsTheExpiredBatches` |
| O48 | [A packed site stays down after both of its hosts are renamed](membership/o48-renamed-packed-hosts.md) | Fixed by [one authority](../decisions/replacing-a-machine.md) | `NodeMoveTest.bothMachinesAreRenamedAtOnce` |
| O49 | [One client's large watches refused other large requests](queries/o49-large-watches.md) | Fixed | `RequestMemoryTest.largeWatchesOfOneClientDoNotRefuseAnother` |
| O50 | [One unreadable payload stopped the compaction of all segments](sites/o50-unreadable-payload-stops-compaction.md) | Fixed | `LogStoreTest.unreadablePayloadsPreventOnlyTheRewriteOfTheirSegments` |
| O51 | [A restored site waited for its lost spare, and no message said so](membership/o51-hidden-wait-for-lost-spare.md) | Fixed | `SpareRecoveryTest.restoredSiteNamesTheLostSpareThatItWaitsFor` |
| O58 | [One query's denied step refused other thresholds](queries/o58-denied-step-refuses-others.md) | Fixed | `TierMemoryTest.deniedStepDoesNotBlockAHigherThreshold` |
| O59 | [A query of another site evicted the only vector of an absent site](queries/o59-evicted-absent-vector.md) | Fixed | `TierMemoryTest.scopedQueryDoesNotEvictTheOnlyVectorOfAnAbsentSite` |
| O60 | [A packed process refuses a fork for the counts that it shares](queries/o60-fork-charged-in-full.md) | Open | expected to fail: `PackedCopiesTest.forkWithoutNewItemsetsIsAccepted` |
| O61 | [With a site down, a lower threshold got `OVERLOADED`](queries/o61-fork-beside-absent-site.md) | Fixed | `TierMemoryTest.forkReplacesItsParentBesideAnAbsentSite` |
| O62 | [A refused fork discarded an absent site's vector](queries/o62-refused-fork-loses-vector.md) | Fixed | `TierMemoryTest.refusedForkKeepsTheVectorOfAnAbsentSite` |
| O63 | [An undated receipt file of 0.1.0 could not be appended to on the same day](loading/o63-appended-undated-receipts.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| O64 | [A late receipt was refused after an upgrade](loading/o64-late-receipt-after-upgrade.md) | Gone | `UpgradeTest.loadedFilesAreSkippedOrRefusedWithAndWithoutAdoption` |
| O67 | [A slow `restore-site` ran twice](membership/o67-repeated-restore.md) | Fixed | `MembershipCommandsTest.slowChangeWithAnUnusedBodyGetsItsReply` |
| O69 | [The results of a cut-off leader got 410](results/o69-partitioned-owner.md) | Partly fixed; the rest is a limit | `PartitionedLeaderTest`; expected to fail: `ResultLifetimeTest.resultOfAnOwnerThatOnlyClientsReachDoesNotExpire` |
| O73 | [A watch kept a tier of obsolete itemsets in memory](queries/o73-watch-keeps-obsolete-itemsets.md) | Fixed | `TierMemoryTest.watchDoesNotKeepObsoleteItemsetsFromBeingEvicted` |
| O75 | [Nightly files of 0.3.0 were refused without an upgrade step](readers/o75-refusals-without-upgrade-step.md) | Gone | `InputOptionsTest` |
| O76 | [Python refused rows that `ingest` loads](readers/o76-python-refused-rows.md) | Fixed | `test_rows_are_grouped_by_the_named_columns`, `test_ids_equal_those_of_ingest` |
| O77 | [Two kinds of views that 0.3.0 saved did not open](results/o77-earlier-saved-views.md) | Fixed | `BasketReaderTest.categoryWithDirectionMarksNeedsAnOption` |
| O90 | [A Parquet duration was refused as a date](readers/o90-parquet-duration.md) | Gone | `InputOptionsTest` |
| O91 | [`--replace-dates` refuses some standing orders, or is slow after an upgrade](loading/w85-replacement-by-edited-file.md) | Gone | `SnapshotLoadingTest` |
| O92 | [A leader with a full disk ended watches with a permanent error](coordinators/o92-stopped-server-hides-documents.md) | Fixed | `LeaderDiskTest.leaderThatLeavesKeepsItsDocumentsForRunningRequests` |
| O94 | [An unused date that equalled `--date` was refused](readers/o94-equal-unused-date.md) | Gone | `InputOptionsTest` |
| O95 | [At a level, an existing category was refused as unknown](results/o95-category-at-a-level.md) | Fixed | `ItemCatalogTest`, `ResultLabelsTest` |
| O96 | [A retired site that keeps running acknowledges writes](membership/o96-retired-site-accepts-writes.md) | Fixed | `ConfirmedSettingsTest.retiredSiteRefusesNewWritesUntilItIsAddedAgain` |
| O99 | [A paused copy of another site delayed each plan of `ingest`](queries/o99-paused-site-delays-each-plan.md) | Gone | `SeveralSitesTest.siteThatIsDownDoesNotStopTheOthers` |
| O102 | [An appended file of a loaded directory is refused when it is listed](loading/o102-appended-file-of-directory.md) | Gone | `SnapshotLoadingTest.otherContentOfALoadedDateIsRefused` |
| O103 | [A dated load got 503 while the site's clocks disagreed](loading/o103-dated-load-needed-clocks.md) | Gone | `ReceiptLoadingTest.nightlyFileSendsTheSameRequestsToAFullWindowAsToAnEmptyOne` |
| O107 | [`getBatch` with an empty id returned another batch](clients/o107-empty-batch-id.md) | Fixed | `BordermineClientTest.rejectsAnEmptyBatchId` |
| O109 | [Another site's equal baskets refuse a replacement](loading/o109-unrelated-replacement-refused.md) | Gone | `SnapshotLoadingTest` |
| O122 | [A restricted query exceeded the result limit](queries/o122-restricted-result-limit.md) | Fixed | `OutdatedCountsTest.limitAppliesToARestrictedResultOfAWiderTier`, `approximateAnswerStaysWithinTheResultLimit` |
| O108 | [Eight standing orders refused a dated backfill](loading/o108-standing-orders-refused-backfill.md) | Gone | `AdoptCommandTest.fileIsRefusedBesideABatchThatIsDatedByItsArrival` |
| O120 | [A packed site that an earlier release had retired could not return](membership/o120-retired-packed-site.md) | Fixed | `MembershipCommandsTest.packedSiteThatAnEarlierReleaseRetiredIsAddedAgain` |
| O121 | [A click on a tab was lost after a typed threshold](console/o121-lost-tab-click.md) | Fixed | `input.test.js` |
| O123 | [Real sales at 00:00 or at UTC midnight were refused](readers/o123-sales-at-midnight-refused.md) | Gone | `InputOptionsTest.readsOrRefusesTable` |
| O124 | [With one copy down, analysts' queries waited after a coordinator's start](coordinators/o124-analysts-wait-after-start.md) | Fixed | `OutdatedBundleTest.queryAfterARestartDoesNotWaitForAStoppedCopy` |
| O125 | [Three spellings of `--date` in an unused column are refused](readers/o125-unused-date-spellings.md) | Gone | `InputOptionsTest` |
| O126 | [The checks of directories and indexes refused valid loads](readers/o126-valid-loads-refused.md) | Gone | `InputOptionsTest` |
| O540 | [Tag values with one hash counted as one](loading/o540-tag-hashes.md) | Fixed | `TaggedLoadTest.valuesWithOneStringHashCountSeparately` |
| O562 | [`expire --source` missed a followed file](loading/l555-follow-order.md) | Fixed | `DirectoryFeedTest.eachFileWithoutIdsIsItsOwnSource` |
| O566, O568 | [A disk error rejected valid files](loading/c563-ingest-blames-the-file.md) | Fixed | `StorageFailuresTest` |
| O567 | [A name that is not UTF-8 was rejected](loading/c563-ingest-blames-the-file.md) | Fixed | `FeedFilesTest.namesThatAreNotUtf8KeepTheirBytesAndAreDifferentSources` |
| O584, O585, L586, O587 | [A site's backup was not exactly a committed, intact state](sites/o584-backups-and-the-committed-state.md) | Fixed | `LogStoreTest.backupEndsAtTheCommittedRecord`, `LogStoreTest.corruptPayloadOfAReplacedDateIsRefusedUnlessAccepted`, `BackupTest.backupOfAStoppedSiteNeedsItsOption` |
| O623 to O630 | [Ordinary files were refused, or the advice failed](readers/o623-refused-files-and-advice.md) | Fixed | `cell-cases.txt`, `OutputOptionsTest`, `MineCommandTest.adviceForCatalogNamesNoOption` |
| O577 | [The feed rejected files while a reinsertion was pending](loading/l570-follow-guesses.md) | Fixed | `DirectoryFeedTest.fileWaitsWhileItsSiteAwaitsAReinsertion` |
| O711 | [A former host ended a client's failover](clients/o711-clients-and-absent-nodes.md) | Fixed | `BordermineClientTest.leavesANodeThatNoLongerHasTheSite`, `test_absent_nodes.py` |
| O712, O713 | [An absent site stopped or delayed Python's other loads](clients/o711-clients-and-absent-nodes.md) | Fixed | `test_absent_nodes.py` |
| O714 | [The limit of tag values refused a load after other writes](clients/o711-clients-and-absent-nodes.md) | Fixed | `SeveralSitesTest.limitOfTagValuesAtOneSiteStopsAllWrites` |
| O715, O716 | [2 GiB of item text, and the redirect of a long URL, failed](clients/o711-clients-and-absent-nodes.md) | Fixed | `test_large_tables.py`, `HttpServerTest.redirectsTheLongestUrl` |
| O717, O718 | [Values were refused to a saved view, and with `allowLag: unreachable`](results/o717-values-and-shared-scans.md) | Fixed | `ValuesTest` |
| O719 | [A shared scan passed its refusal to current results](results/o717-values-and-shared-scans.md) | Fixed | `TierLifecycleTest.sharedScanAtAReclaimedPositionRefusesOnlyItsOwnLookup` |
| O720 | [The console cuts a number at the table's edge](results/o717-values-and-shared-scans.md) | Fixed | `measures.test.js` |
| O721, O722 | [`FeedStale` ignored old dates; `replace-node --with` kept a dead node](membership/o721-feed-alert-and-named-spare.md) | Fixed | `ClusterMetricsTest`, `RemovedSpareTest.deadCopyIsRemovedIfItsSuccessorIsNamed` |
| O724 | [A lost result stops the coordinators' backup](security/s707-excess-authority.md) | Open | Expected to fail: `LostDocumentBackupTest` |
| O674 | [A large comparison refused itself](results/c670-c674-coordinator-heap.md) | Fixed | `AnswerMemoryTest.comparisonRepeatsAScopeThatWasRefusedBesideTheOther` |
| O746, C747, O748 | [Idle tiers and dropped plans kept a site's memory](sites/o746-o748-memory-of-idle-tiers.md) | Fixed | `IdleTierMemoryTest`, `TierMemoryTest.idleScopedTiersReturnTheMemoryOfTheirSites` |
| O750, O751 | [The reply log fills its disk, and a failed move loses a forecast](coordinators/o750-o751-reply-log-on-a-full-disk.md) | Fixed | `ReplyLogTest.failedMoveKeepsTheForecast`, `ReplyLogSizeTest.almostFullDiskDelaysRefreshesAfterAFailedWrite`, `LogSpaceTest` |
| O773 | [A correction is rejected if two clocks are ahead](loading/l772-uncertain-order.md#limits) | A limit, with a safe default | `FeedOrderTest.fileWhoseClockIsLessFarAheadIsReportedUntilItIsLoadedManually` |
| O774 | [A title made a new file a repair](loading/l770-follow-growth.md) | Fixed for a title of one cell; no release had it | `FeedOrderTest.newFileWithTheNameOfADeletedRejectedOneHasItsOwnTime` |
| O775 | [A grown file was rejected for another file's void](loading/l770-follow-growth.md) | Fixed; no release had it | `FeedFilesTest.grownFileIsDoneIfAnotherHasVoidedItsReceipt` |
| O790 | [Comparisons that waited for a slow site got `OVERLOADED`](results/o790-o792-false-refusals.md) | Fixed | `AnswerMemoryTest.comparisonRepeatsAScopeThatWasDroppedWhileTheOtherWaited` |
| O791 | [Waiting `topK` searches made further ones fail](results/o790-o792-false-refusals.md) | Fixed | `WaitingQueryMemoryTest.waitingTopKSearchesDoNotRefuseLaterOnes` |
| O792 | [An approximate baseline made a comparison too large](results/o790-o792-false-refusals.md) | Fixed | `AnswerMemoryTest.rowsOfAnExactScopeAreNotChargedForTheBoundsOfItsBaseline` |
| O810, O811 | [A site's urgent work waited for larger and background work](sites/o810-large-tier-delays-small-tier.md) | Fixed | `UrgencyTest` |
| O831 | [The console kept calling an unreachable site slow](console/o831-late-site-stays-slow.md) | Fixed | `outages.test.js` |
| O850 | [Failed writes deleted the records that a restart needs](coordinators/o850-failed-checkpoint-loses-tier.md) | Fixed | `CoordinatorRestartTest.failedCheckpointsDeleteNothingThatARestartNeeds` |
| O851 | [A follower with a short disk never caught up](coordinators/o851-follower-with-short-disk.md) | Fixed | `ReplyLogSizeTest.returningFollowerWithAShortDiskCatchesUp` |
| O901 | [Complete files without a final line break were refused](loading/l1002-last-line-and-copies.md) | Fixed, except a line that would replace or void by a key that may be truncated | `FeedFilesTest.newReceiptNeedsNoFinalLineBreakAfterAnyKey` |
| O749 | [Long baskets at a small site refuse a small result](queries/o749-o752-o753-false-size-refusals.md) | Partly fixed | expected to fail: `FalseRefusalTest.longBasketsAtOneOfManySmallSitesRefuseNoSmallResult` |
| O752 | [An extrapolation refuses a result that fits](queries/o749-o752-o753-false-size-refusals.md) | Open | expected to fail: `FalseRefusalTest.resultWhoseGrowthEndsIsAnswered` |
| O753 | [A slow site's expired itemsets refused a `topK` search](queries/o749-o752-o753-false-size-refusals.md) | Fixed | `ConvergedAnswerTest.topKWaitsForASlowSiteOnlyBeforeItWouldFail`, `OutdatedCountsTest.uncountedExpiryRefusesNoTopKStep` |
| O960 | [The pages of 0.5.0 disagreed in 14 places](clients/o960-contradictions.md) | Fixed | None: documents only |
| O1001 | [Tables with one reading were refused](loading/w1000-column-decides-the-sign.md) | Fixed | `cell-cases.txt`, `InputOptionsTest.cellWithTheWholeValueShowsThatItIsNoConjunction` |
| O1010 | [Python loads no site if an assumed day rule fails](clients/o711-clients-and-absent-nodes.md) | Open | `test_absent_nodes.py` (expected to fail) |
| O1051 | [A restore of all disks finalized an upgrade](membership/o1051-restore-finalizes-upgrade.md) | Fixed | `InitialSettingsTest.restoredSitesFinalizeNoUpgrade` |
| O965 | [After a restore, the status can ask to remove a spare that is removed](membership/o965-status-names-a-removed-spare.md) | Open | None |
| L80 | [A disk from before three empty starts overwrote the current log](coordinators/l80-abandoned-raft-history.md) | Fixed | `AbandonedHistoryTest` |
| C80 | [An old disk from a time of wrong clocks could not catch up](sites/c80-old-disk-with-future-times.md) | Fixed | `LogBaseTest.oldDiskFromATimeOfWrongClocksCatchesUp` |
| C58 | [A leader with a slow disk went on leading](../decisions/slow-leader-disk.md) | Fixed | `LeaderDiskTest.leaderWithSlowSyncsHandsOverAndStaysInTheGroup` |
| C59 | [A step filled the coordinator's heap, and so did each restart](../decisions/tier-memory-limits.md) | Fixed | `CoordinatorHeapTest`, `ReplayBudgetTest`, `DecodingQueueTest` |
| C260 | [The checkpoint of a restored tier filled a small heap](../decisions/tier-memory-limits.md#encoding-a-checkpoint) | Fixed | `CountSumsTest`, `CoordinatorHeapTest` |
| C330 | [A new tier beside many unreachable sites filled the leader's heap](coordinators/c330-borrowed-vectors-fill-the-heap.md) | Fixed | `WideOutageTest` |
| C331 | [Deep queries waited or timed out in a launch that followed a join](coordinators/c331-launch-behind-a-join.md) | The product's causes are fixed. Short multiplied days can still show it, because a returning clone rewinds its real site. Not repeated with 600 clones. | `LaunchTest.launchDoesNotWaitForThePreparationForAJoiningSite`, `.stepForANewItemLeavesOutOtherItemsets`, `ItemTrendTest` |
| C81 | [The nodes of a site ignored the peer addresses of their own bundles](membership/c81-announced-address.md) | Fixed | `LocalityTest`, `FaultHistoryTest` |
| O175 | [After an expiry, a mistyped threshold was counted instead of refused](queries/o175-mistyped-threshold-after-expiry.md) | Fixed | `TierPolicyTest.mistypedThresholdWaitsUntilAnExpiryIsCounted` |
| O170 | [A converged answer did not wait for the item bounds of an absent site](queries/o170-item-bounds-race.md) | Fixed | `ColdQueryTest.partnersOfARareItemHaveNarrowBoundsWhileASiteIsOff` |
| O171 | [A mistyped threshold waited for the deep tier's slowest site](queries/o171-mistyped-threshold-waits.md) | Fixed | `TierPolicyTest.smallTierRefusesAMistypedThresholdBesideAnUncountedExpiry` |
| O172 | [A watch missed the last change while a site was off](queries/o172-undecided-watch.md) | Fixed | `DriftSummaryTest.watchReportsAChangeWhoseSetCannotBeProven` |
| O131 | [`unlistedUpperBound` rose at a lower threshold](coordinators/o131-bound-at-lower-threshold.md) | Fixed | `SiteOutageTest.unlistedBoundDoesNotRiseWhenAStreamLowersItsThresholdToIt` |
| O86 | [`replaceDates` without parts threw `NoSuchElementException`](loading/o86-replace-dates-without-parts.md) | Fixed | `BordermineClientTest.rejectsReplaceDatesWithoutParts` |
| O81 | [Four faults of the operator's commands](membership/o81-operator-commands.md) | Fixed | `ClusterInitTest.credentialCommandLocksTheDeployment` |
| O85 | [A small `topK` was refused for memory that it did not need](queries/o85-top-k-refused-for-memory.md) | Fixed | `TopKSearchTest` |
| O132, O133 | [A frequent bundle defeated small requests](queries/o132-dense-bundles.md) | Fixed | `DenseBundleTest` |
| O87 | [Three faults around refusals of overlaps](loading/o87-overlap-lookup-limits.md) | Documented | `SeveralSitesTest.siteThatReturnsIsCheckedAndReportedByItself` |
| O128 | [A part of a file was inserted before its refusal](loading/l65-o128-explicit-keys.md) | Fixed | `SeveralSitesTest.rowOutsideTheWindowInsertsNothing`, `conflictAtOneSiteStopsAllWrites`, `SecurityTest.tokenOfOneSiteLoadsNoPartOfAFileWithTwo` |
| O93 | [A repeated undated Python insert conflicted after an upgrade](loading/o93-python-repeat-after-upgrade.md) | Gone | `LoadingModelTest`, on the logs of earlier releases |
| W143 | [One stray product removed a level's value from its category](results/w143-mixed-values.md) | Fixed | `ItemCatalogTest.valueHasTheCategoryOfMostOfItsItems` |
| W144, W145, S29, O129 | [The console replaced, clipped or kept what it showed](console/w144-replaced-pages.md) | Fixed | `consistency.test.js`, `layout.test.js`, `sign-out.test.js` |
| S155 | [A refused request undid the sign-out's removal of the question](console/s155-sign-out-race.md) | Fixed | `sign-out.test.js` |
| T1 | [Seeds that failed](tests/t1-failing-seeds.md) | Fixed | `ReplyLogSimulationTest` |
| T2 | [Tests that were changed after a failure](tests/t2-weakened-tests.md) | Fixed | `ReplyLogSizeTest.restartDuringCleaningReadsOnlyTheCheckpointAndRecentReplies` |
| T3-T6 | [Gaps in the checker, the upgrade test and CI](tests/t3-t6-test-gaps.md) | Fixed | `HistoryCheckerTest` |
| T7 | [A console test assumed which node is the spare](tests/t7-console-spare-role.md) | Fixed | `outages.test.js` |
| T8 | [Four tests were weaker than the redesigns required](tests/t8-weaker-after-redesign.md) | Fixed | `MonotonicCutTest`, `ClockJumpTest` |
| T9 | [Simulations were weaker than before the sites' own epochs](tests/t9-weaker-simulations.md) | Fixed | `MembershipFaultsTest`, `SiteSimulationTest` |
| T190 | [The test's operator accepted a lost addition, and its history did not record that](tests/t190-accepted-retirement.md) | Fixed | `MembershipFaultsTest` |
| T10 | [Tests of a site's copies were weaker than in 0.4.0](tests/t10-weaker-after-site-epochs.md) | Fixed | `SpareRecoveryTest`, `WeakenedRulesTest` |
| T697, T698 | [Two tests raced in their setup](tests/t697-t698-races-in-setups.md) | Fixed | `LostPublicationTest`, `TcpNetworkTest` |
| O200 | [A coordinator without votes restarted its Raft server](coordinators/o200-candidate-restarts-server.md) | Fixed | `FailoverTest.candidateWithoutVotesDoesNotRestartItsServer` |
| O201 | [The first leader after a restart gave up its role](coordinators/o201-transfer-while-sites-connect.md) | Fixed | `LeadershipPolicyTest.leaderKeepsItsRoleWhileItsSitesConnect` |
| O290 | [A converged result's ties had another order in NDJSON than in its tree](results/o290-order-of-ties.md) | Fixed | `ItemsetListingTest.treeAndTableOrderExtraRowsOfOneEstimateAlike` |
| O320 | The console dropped a filter that was being typed when a saved view arrived. A browser test failed by that race once. | Fixed | `saved-views.test.js` |
| O380 | [A spare was ready in an epoch that the pair was leaving, so a rolling restart paused writes](membership/o380-spare-admitted-twice.md) | Fixed | `RollingRestartTest` |
| O350, O351 | [Slow links carried half their rate](../decisions/lossy-links.md#causes) | Fixed | `MutualTlsTest.fullChunkTakesOneRecord`, `BulkWindowTest.fillsLinkAgainAfterARetransmission` |
| O352 | [A cancelled reply still took its time on the uplink](../decisions/lossy-links.md#causes) | Fixed | `BorderServiceTest.cancelledReplyFreesTheUplink` |
| O360 | [A query, count or trend outlasted its timeout](queries/o360-timeout-of-a-count.md) | Fixed | `ScopeDisclosureTest.timeoutIncludesTheChecksOfTheScope` |
| O361 | [`unlistedUpperBound` rose at one cut](results/o361-unlisted-bound.md) | Fixed | `ApproximationTest` |
