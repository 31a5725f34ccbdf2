# T3 to T6: gaps in the checker, the upgrade test and CI

**Found by** the review of 0.3.0's tests.

| Id | Gap | Change | Test |
|---|---|---|---|
| T3 | `CutChecker` exempted every unreachable site of a converged answer from freshness | Only `laggingSites` are exempt | `HistoryCheckerTest.requiresAnUnreachableSiteWithAnOldCutToBeListedAsLagging` |
| T3 | It skipped an estimated basket count. Only the simulation checked its bounds, because the Java client dropped them. | `QueryAnswer` has `basketCountBounds`, and the checker tests them for simulated and real histories alike | `requiresBoundsAroundAnEstimatedBasketCount` |
| T4 | `UpgradeTest` had only files of 0.1.0 | Each case runs on the files of all three releases, now with a corrected receipt, a site group, a saved result and a backup of the coordinators | `UpgradeTest` |
| T5 | Three old scripts no longer set up | Each has a project test | `ReceiptIdentityTest.newReceiptsBesideABatchWithoutIdsMustBeDeclaredAdditional`, `ReplyLogSimulationTest.lowerThresholdConvergesAlthoughAnAbsentSitesPayloadIsCorrupt`, `UpgradeTest.queriesConvergeUntilTheLastSiteIsUpgraded` |
| T6 | Nothing noticed skipped tests | `.ci/run` prints each skipped Java test's reason, and fails unless it is a known bug or absent outside data or hardware | |

The stricter checker found nothing in the default seeds. The new archives found [C24](../membership/c24-upgrade-without-reboot.md) at their first run.

A first version of the upgrade test loaded the corrected file again and expected the same cut. A repeat with ids logs a batch of skipped receipts, so that check was wrong, and was dropped.

At f18dc4aa, `bin/test` passed on 2 cores of a loaded machine, without outside data, in 79 minutes. It skipped the Python tests, whose tools were not installed.
