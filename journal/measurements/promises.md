# The promises of 0.5.0, and what checks each

A model that wrote none of the product listed what the brief, the README, `docs/` and the changelog promise, and compared that with the 120 promises of 0.3.0 (4c96068d).
Their numbers, P1 to P120, are also those in other journal entries. The documents have the full wording.

**History** means that a rule of the [eighth check](fault-check.md#the-eighth-check) compares what clients received from real processes under faults with an independent model.
A class name is a project test. The checker matched those by the names of their classes and methods, and did not read their bodies. **Nothing** means that it found no check.

| Verdict | Promises |
|---|---|
| Kept | All that the next two tables do not list |
| Narrowed | P10, P12, P18, P20, P40, P44, P48, P49, P55, P68, P73, P74, P76, P80, P85, P95 |
| Dropped | P75 |
| New | N1 to N22 |

## Narrowed or dropped

| | Now | Since | The changelog's step |
|---|---|---|---|
| P10, P40 | A query waits if at least two of its sites, and more than half, are slow. It also waits for a slow site whose changes may bring its result within the size limit. | 0.4.0 | None. It is the known issue C47, and still below 0.3.0's promise. |
| P12 | A repeat whose parameters the stored batch lacks gets 409 | 0.4.0 | Use a new batch id |
| P18 | A copy that is cut off may list an outdated log; `current=true` has every acknowledged write. | 0.4.0 | None needed: 0.3.0 promised no freshness, and the parameter is an addition |
| P20 | A machine that reboots cannot tell a clock jump from a shutdown, so batches expire early if the leader's clock is ahead too. They are retained. | 0.5.0 | "Clocks and backups": `retained reinsert` |
| P44 | Lost changes need `confirm-cut`. A site that has lost power waits for its spare too, or for `replace-node`. | 0.4.0, 0.5.0 | "Sites" and "Coordinators" |
| P48 | The first start after an upgrade from before 0.4.0 makes all sites uncertain. After a reboot, a scoped query waits for every site again, as in 0.3.0 and unlike in 0.4.0. | 0.4.0, 0.5.0 | "Coordinators" |
| P49 | A copy is replaced after 2.5 s, by the voting spare only. With two of its three machines down, a site is unreachable, where one copy used to answer. | 0.5.0 | "Sites" |
| P55 | Other coordinators answer 410 early if only the clients reach a former leader's query URL | 0.4.0 | None. It is the known issue O69. |
| P68 | The header decides, and an unfamiliar column needs a role | 0.5.0 | "Loading" |
| P73 | A refusal by a site that was down, or one that a concurrent write causes, comes after the other sites have loaded | 0.5.0 | "Loading": the output has a line for each site |
| P74 | Stored dates need `adopt`, and `--replace-dates` needs named dates. A wrong site or date counts twice. | 0.5.0 | "Loading", steps 2 and 3 |
| P75 | **Dropped.** Input without ids is no longer matched by content. An equal partition or source is skipped, and another is refused. | 0.5.0 | "Loading": `--source`, `--replace-dates` |
| P76 | `expire --source` takes only a source that the load has named | 0.5.0 | "Loading" |
| P80 | Python guesses no column, list, number or date, so it refuses some frames that `ingest` reads | 0.5.0 | "Loading": `insert_receipts` |
| P85 | A backup from 0.3.0 or earlier needs `--accept-unverified-end` | 0.5.0 | "Clocks and backups" |
| P95 | A single coordinator that has lost a change of the sites, settings, catalog or groups refuses queries until `confirm-cut` | 0.4.0 | "Coordinators" |

0.4.0 had also weakened P89, because an upgrade made all sites uncertain. The changelog's order now upgrades the sites first, and their writes pause only for their own restart. From before 0.4.0, queries still wait for every site.

P43 became stronger: writes continue without coordinators until all nodes of a site restart.

## The promises of 0.3.0

| Promises | Subject | Checked by |
|---|---|---|
| P1, P11 | A write is durable on both copies before its 200 | History, for kills and lost disks. `SiteSimulationTest`, for a simulated power loss. |
| P2, P3 | Exactly once; an exact result is the truth at its cut | History; `FaultHistoryTest`, `ClusterSimulationTest` |
| P4, P26, P28, P29 | Cuts are durable and never go backwards | History; `MonotonicCutTest` |
| P5, P32 to P35, P37 | Bounds, the unlisted bound, refinement, converged answers, `kind`, `basketCountBounds` | History, which found P33 broken once ([O361](fault-check.md#the-eighth-check)); `BoundsPropertyTest`, `ConvergedAnswerTest` |
| P6, P25, P27 | No omitted site; freshness; `allowLag` | History; `SiteAvailabilityTest` |
| P7, P99 | No basket or receipt id leaves a site | `LocalityTest`, `ArchitectureTest` |
| P8 | A flash sale causes no flood of polls | `BorderMaintenanceTest` |
| P9 | A border of 10 million candidates | `BorderExplosionTest`, on real processes; the [measurements](cold-limits.md) have a plan of that size. |
| P10, P40 | One slow site holds back no default query | `LateSitesTest`, `LaggingAnswerFaultsTest`. The history checks only that no site lags before 1.8 s, and that lagging answers are right. |
| P12 to P17 | Repeats, whole refusals, receipt identity, corrections, shared receipts | History; `ReceiptIdentityTest`. `LogBaseTest` has the 90 days. |
| P18 | Listings of either copy; relocation | History; `LogBaseTest` |
| P19, P20 | The automatic window and clocks | `AutomaticWindowTest`, `ClockJumpTest` |
| P21, P23 | Repair of an old, empty or corrupt disk; a kill at any time | History; `RecoveryTest` |
| P22 | Corruption on both copies; different histories | `RecoveryTest` |
| P24 | No fault makes an answer wrong | History |
| P30, P31 | `minCount`, row order; counts per site | History; `ApiContractTest` |
| P36, P54 | Rules and their intervals | History |
| P38 | Bounds without an absent site's vector | History, for their soundness only |
| P39, P42, P43, P45, P46, P49 | Service during one fault of a copy, aggregator or coordinator; a spare takes over | History, with single faults of 24 s. `CoordinatorAvailabilityTest`, `CopyFailoverTest` and both `FailoverTest`s have the times. `SiteDiskFaultsTest` has full disks. |
| P41 | An unreachable site is named | History; `SiteOutageTest` |
| P44 | Recovery without an operator | History, after each round of faults |
| P47, P60 | Documents survive lost disks | History; `ReplicatedStoreTest` |
| P48, P94 | Uncertain sites; `confirm-cut` | `UncertainSitesTest`, `CutCertaintyTest`, `MonotonicCutTest` |
| P50, P51 | Which survivor and spare may serve | `EpochSimulationTest`, `SpareRecoveryTest` |
| P52, P53 | `topK` and filters | History, without `search`; `RestrictedSearchTest` |
| P55, P56 | A result does not change, and lasts 60 s; a failed download is incomplete | History; `ResultLifetimeTest`, `HttpServerTest` |
| P57 | Exports alter no item | History, for `csv` and `metadata`; `OutputFormatTest` |
| P58, P59 | Scopes and levels | History; `ScopesTest` |
| P61, P62 | Comparisons, substitutes and p-values | History, without the p-values of comparisons |
| P63 to P65 | Watches | History; `WatchTest`, `DriftSummaryTest` |
| P66 | The sets in `status` are current | `DriftSummaryTest` |
| P67 | Saved results | History; `SavedResultsTest` |
| P68 to P72 | The readers | `AmbiguousInputTest`, `BasketReaderTest`, `ReaderFuzzTest`, `LoadReadingTest` |
| P73, P74, P76 | `ingest` and `expire` | `LoadingModelTest`, `SeveralSitesTest`, `ExpireCommandTest` |
| P77, P78 | Exit statuses and retries | `OutageCommandsTest`, `OutputOptionsTest`, `test_retries.py`, `test_failover.py` |
| P79 | `mine` | `MineCommandTest`, `PublishedDataTest` |
| P80, P81 | Python's loads and errors | `LoadingModelTest`, `test_loading.py`, `test_errors.py` |
| P82 | The console | `ConsoleFaultsTest`, `ConsoleStateTest` |
| P83 | The quick start, demo and tutorial | `TutorialTest`, `ReplayTest` |
| P84, P85, P87 | Backups | `BackupTest` |
| P86, P93 | `restore-site`; a lost machine | `LostHistoryTest`, `LostNodeTest` |
| P88 to P90 | Earlier releases; format versions | `UpgradeTest`, `EarlierReleasesTest` |
| P91, P92 | The membership log; added and retired sites | History; `MembershipFaultsTest`, `JoiningSiteTest` |
| P95 | A coordinator moves, or loses its disk | `CoordinatorGroupTest`, `SingleCoordinatorTest`, `LostChangesTest` |
| P96 | A rolling restart | `RollingUpgradeTest` |
| P97, P98 | `status`, alerts, directories and settings | `PrometheusTest`, `LocalClusterTest`, `ClusterInitTest` |
| P100 to P105 | TLS, tokens, certificates and revocation | `SecurityTest`, `MutualTlsTest`, `HttpServerTest`, `ClusterInitTest` |
| P106 | No count below `minDisclosedCount` | History, for the rows of queries; `SmallCountsTest`, `SiteCountMaskTest` |
| P107, P108 | Small scopes; authors of saved results | `ScopeIsolationTest`, `DifferencingTest`, `SavedResultsTest` |
| P109 | The audit log | History, for queries; `AuditLogTest` |
| P110, P113, P114 | Large results, overload and memory | `ClusterOverloadTest`, `OverloadTest`, `CoordinatorHeapTest`, `RequestMemoryTest` |
| P111, P112, P115 | One last line, timeouts, heartbeats and error codes | History; `QueryTerminationTest`, `QueryApiTest` |
| P116, P118 | Limits of a batch; a site's heap | `HeapLimitTest`, `SiteRoutesTest`, `BorderServiceTest` |
| P117 | Limits of saved results | `DocumentStoreTest` has the bytes and the disk. **Nothing** checks the limit of 1,000 results. |
| P119, P120 | Reclaimed space; the reply log's reserve | `LogStoreTest`, `ReplyLogSizeTest` |

## New promises

| | Promise | Page | Checked by |
|---|---|---|---|
| N1 | A load is decided by its key. A repeat changes nothing, an overwrite is one sequence, and a void is a tombstone even before its sale. | `ingestion-api.md` | History, over HTTP; `LoadingModelTest` |
| N2 | A listing with `current=true` has every earlier write | `ingestion-api.md` | History |
| N3 | Scopes by weekday, tag and item group; `untaggedBasketCount` | `scopes.md` | History; `TagsTest`, `TagSimulationTest` |
| N4 | Counts and trends by group, at one cut | `analyses.md` | History, without p-values; `TagsTest` |
| N5 | `tree`, its packed form and differences, and `arrow` have the rows and order of the other formats | `query-api.md` | History; `TreeResultTest` |
| N6 | Values are exact sums, or are named as partial | `analyses.md` | History; `ValuesTest` |
| N7 | The adjusted lift; recommendations | `analyses.md` | `AdjustedLiftDataTest`, `TagsTest` |
| N8 | An erased receipt is in no file of a running node, and no later write restores it | `loading.md` | History, for the files; `ErasureSimulationTest` |
| N9 | `ingest --follow` may be killed at any time | `loading.md` | `FollowKillTest` |
| N10 | No clock dates a file; day rules; adoption | `loading.md` | `DayRulesTest`, `AdoptCommandTest` |
| N11 | Tills of 0.4.0 keep working | Changelog | `UpgradeTest`; the history's tills use those requests |
| N12 | The fault model: one old or empty disk at a time, at each site and among three coordinators | `guarantees.md` | History; `EpochSimulationTest` |
| N13 | A site fails over without a coordinator | `membership.md` | `FailoverTest` of `site` |
| N14 | A confirmed change is never lost unnoticed | `coordinators.md` | `LostChangesTest`, `ChangeMarkFaultsTest` |
| N15 | An automatic expiry is retained for 7 days, and can be undone | `window.md` | `RetentionSimulationTest` |
| N16 | Settings change without a restart | `configuration.md` | `OutdatedSettingsTest` |
| N17 | A rolling upgrade can be rolled back, and fails no query | `operations.md` | `RollingUpgradeTest`; no later release exists to test it with |
| N18 | A running retired site counts before it joins, so no query waits | `membership.md` | `JoiningSiteTest`. The history checks the answers, and not their wait. |
| N19 | A killed leader is replaced at once, and a silent one after 0.6 to 1.3 s | `coordinators.md` | `FailoverTest` of `coordinator`, and measurements |
| N20 | Expiring tokens, the roles `trusted` and `catalog`, and the refusals for tags and item groups | `security.md` | `SecurityTest`, `ScopeDisclosureTest` |
| N21 | A stopped feed is visible | `operations.md` | `FeedStateTest`, `SiteFeedTest` |
| N22 | A saved result's URL survives its replacement | `scopes.md` | `SavedResultsTest` |

The limits in which the documents promise less than the brief are in [guarantees](../../docs/guarantees.md#limits) and [known issues](../../docs/known-issues.md).
Against 0.3.0, three are new: a file under another site, date or source counts twice; an erasure leaves ids, hashes and counts; and a reboot can hide a clock jump.
