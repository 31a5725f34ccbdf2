# Showing that each test of a wrong answer fails without its fix

## Problem

The fixes for the faults of 4f7a00b were written with their tests, but most tests had never run without them. A test that has not failed
may assert nothing.

## Method

The tests were copied into a checkout of 4f7a00b, in the form of the commit that added them. Only calls that did not compile were
adapted: a scope's third argument, a saved result's view, the fixtures' accessors, and a document's version for its id.
Where a test needs an interface that 4f7a00b lacks, the fix was reverted in a copy of the current code.

| Fault | Test | Run on | Failure |
|---|---|---|---|
| A ready coordinator lacks saved results | `DocumentStoreTest.readyCoordinatorHasEveryAttachment` | 4f7a00b | 0 of 12 files |
| No backup of the coordinators | `BackupTest.documentsReturnAfterEveryCoordinatorLosesItsDisk` | 4f7a00b | `backup` refuses a coordinator |
| `replace_catalog(get_catalog())` drops the levels | `test_compares_and_saves_a_group_by_level` | Reverted | `KeyError` for the level |
| A header-only file empties the catalog | `BasketReaderTest.rejectsDamagedCatalog`, its first case | 4f7a00b | No refusal |
| A scoped query confirms a stale cut | `MonotonicCutTest.scopedQueryStoresThePositionsOfTheOtherSites` | 4f7a00b | Sequence 1 for 2 |
| `confirm-cut` drops sites that reported | `MonotonicCutTest.confirmationKeepsThePositionsOfRunningSites` | 4f7a00b | Sequence 1 for 2 |
| New sites hide the published cut | `MonotonicCutTest.addedSitesDoNotMakeAnOldClusterNew` | 4f7a00b | It does not wait |
| A former host trusts its disk | `MonotonicCutTest.formerHostDoesNotTrustItsDisk` | 4f7a00b | It does not wait |
| A wiped spare truncates a restored backup | `SpareRecoveryTest.wipedSpareDoesNotDisplaceARestoredBackup` | 4f7a00b | An empty answer |
| A spare archives acknowledged writes | `SpareRecoveryTest.copiesWithOldDisksFetchTheSparesRecordsBeforeTheyServe`, and three more | 4f7a00b | An item is missing |
| A retirement ends a group's watch; it omits a readded site | `ScopeResolutionTest.groupWatchFollowsTheRetirementAndTheReturnOfASite` | 4f7a00b | "not a member", at the retirement |
| A watch ignores a catalog change | `ConvergedAnswerTest.watchFiltersByTheCurrentCatalog` | 4f7a00b | No added itemset |
| A converged watch misses an itemset | `ScopeResolutionTest.convergedWatchListsAnItemWhoseUpperBoundWasAlreadyFrequent` | 4f7a00b | `jam` is missing |
| A date scope omits an itemset | `ScopeResolutionTest.uncountedExpiryInADateRangeIsWithinTheListingOrTheAnswerIsIncomplete` | 4f7a00b | `jam` is missing |
| The bound equals `minCount` | `ScopeResolutionTest.unlistedBoundExceedsMinCountIfAnItemsetAtMinCountMayBeMissing` | 4f7a00b | 10 for 11 |
| `topK` converges at its first threshold | `ConvergedAnswerTest.topKLowersItsThresholdBeforeItReportsAConvergedAnswer` | 4f7a00b | 1 for 3 |
| Rules use a restored history | `ScopeResolutionTest.countAtACutFromBeforeARestoreDoesNotUseTheRestoredHistory` | 4f7a00b | No refusal |
| A paused former leader answers 404 | `SavedResultsTest.deposedLeaderAnswersNoReadOfADocument` | Reverted | 404 for 503 |
| An old disk reuses `saved.1` | `DocumentStoreTest.oldDiskReusesNoId` | 4f7a00b | Equal ids |
| A corrupt attachment fails a saved result | `DocumentStoreTest.readContinuesFromAPeerAfterACorruptChunk` | 4f7a00b | `IOException` |
| `HEAD` reports readiness | `HttpServerTest.headRequestHasTheStatusOfAGetRequest` | 4f7a00b | Status 200 |
| Subtracting scopes recovers a basket | `DisclosureTest`, and four tests of `ScopeDisclosureTest` | 4f7a00b | No refusal, and no mask |
| `topK` depends on a masked count | `ScopeDisclosureTest.topKSearchDoesNotDependOnAMaskedCount` | 4f7a00b | The thresholds differ |
| An analyst deletes an administrator's result | `SavedResultsTest.onlyTheAuthorOrAnAdministratorReplacesOrDeletes` | 4f7a00b | 200 for 403, at the replacement |
| A stream's answers get worse | `SpeculationTest.answersUnderWritesNeverListFewerItemsets` | 4f7a00b | 8, 71, 8 and 191 itemsets |

## What this found

- The restored history was covered only by random seeds, so it got a scripted test.
- The existing test of worse answers failed on 4f7a00b for the wrong reason: it saw one more answer, which was as good as its
  predecessor, because answers at one cut are intersected. Writes alone did not reproduce the fault either. The shallower tier must also
  move to the newer cut, so the new test has a second analyst.
- The audit log's test stops at its first refusal on 4f7a00b, before it reads the file, which that release does not write.
- The random scenario of the coordinators missed the reverted fence, and its new step found a further case; see uncertain-sites.md.
