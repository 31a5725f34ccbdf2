# The closing review of 0.5.0

A model that wrote none of the product compared the acceptance conditions of site replication, the analyses and the layout with the code and its tests at ede646eb, and read the last fixes, which only their authors had seen.
It read the tests that replace fault scripts, `TagsTest`, `ValuesTest` and those of Python's analyses, and knows most others only by name. It ran the tests that it changed, and those for which this page gives a result.

## Site replication

| Condition | Evidence | Verdict |
|---|---|---|
| Each listed bug is gone, or a limit with a proof | The [index](../bugs/README.md) names a test for each of the 25 ids of the design, and for C55, C57 to C59 and O131. L12 stays expected to fail, outside the fault model. O11, early hiding and the recovery from L14 are stated limits. | Holds |
| 20,000 seeds pass | The [recorded run](../decisions/site-epochs.md#evidence) was at 141c88dd, and f60f7a70 changed `EpochState` and `SurveyPlan` afterwards. Run again at ede646eb, and at 876cf1df after O380, the last change of that package: all pass, in 157 CPU-seconds. | Holds |
| Weakening any of rules 3 to 6 fails the simulation | `WeakenedRulesTest`, at the same two commits: all nine are detected. Rule 3 has two, rule 4 three, rule 5 one and rule 6 three. | Holds |
| Writes within 5 s of losing a machine, and through a rolling restart, without a coordinator | `FailoverTest` has 15 faults and the restarts in simulated time, and `MembershipCommandsTest` real processes without a time limit. Measured gaps are at most 2.7 s. | Holds. One rolling upgrade on a busy disk [paused for 9.9 s](operator-check.md#rolling-upgrade), unexplained. |
| Each wait names its machine and command; the procedures work; the page is shorter | Each case of `WaitMessages` has a command, and each but the wait for a coordinator a machine. `machineThatDoesNotReturnIsReplacedAsStatusSays` runs the printed one. docs/membership.md fell from 2,089 to 1,225 words. | Holds by tests. The procedures that change hosts have simulations (`NodeMoveTest`, `ReplacedMachineTest`) and `ClusterInitTest`; no test types them on separate machines. |
| The fault scripts | [Below](#the-fault-scripts) | Not literally: two open scripts and 15 others fail as written |
| An independent history with spares | [Twice](fault-check.md#at-a7face9c), with 164 and 250 faults | Holds |
| Acknowledgement and probe no worse than in 0.4.0 | [The ranges overlap](../decisions/site-epochs.md#evidence), but a spare adds 0.07 to 0.24 ms to a probe | **Missed by that much** with a spare, as rule 6 requires |
| Each release upgrades, and no site waits for another | `UpgradeTest` on the files of all four, `EarlierReleasesTest` | Holds with the sites upgraded first |

### The fault scripts

[Their verdicts](fault-check.md#the-fault-scripts) named tests without reading them.

| Script | Is the project's test as strict? |
|---|---|
| `interrupted_replacement_stops_writes` (open) | **Was weaker:** its paused copy returned 20 s after the replacement, and the script's within it. Added `FailoverTest.writesResumeAfterAShortPauseOfACopy`, which allows 5 s where the script allows 60. |
| `upgrade_stops_writes_at_waiting_sites` (open) | **Was weaker:** the tests restarted both copies, but lost no primary beside a spare. Added `EarlierReleasesTest.spareReplacesALostPrimaryBeforeTheCoordinatorsAreUpgraded`. The script's order of upgrade cannot pass without code for protocol 4, which the design excludes. |
| `backup_accepts_outdated_log` | **Was weaker:** the outdated replica was off, and in the script it runs. The test now has both cases. |
| `zstd_frames_fail_in_httpx` | The script passes, with httpx 0.28 and conda-forge's `zstandard`. That makes 135 of 150. |
| `python_error_contract` | Yes, but by other tests than the named one: `test_refusal_precedes_every_write` and `test_wrong_argument_is_an_input_error` have its cases. |
| `python_frame_differs_from_ingest` | Yes, apart from a changed promise: Python refuses a printed list that `ingest` reads, and agrees after the refusal's advice. `test_rows_of_another_site_are_refused` has the site column, and `test_reading.py` the row `Total`. |
| `additional_repeats_directory_files`, `replaced_baskets_reported_as_present`, `expire_source_removes_earlier_loads` | Stricter: each has the script's cases, and compares the baskets where the script counts them |
| `batch_id_prefix_drops_receipts` | Yes: the same prefix and three receipts, and four baskets at the end |
| `lost_vector_blocks_converged_answer` | Stricter: 5 s for 30, and a limit on the number of tiers |
| `upgraded_tier_blocks_converged_answer` | Stricter: four releases, and the unreachable site is checked |
| `replaced_disk_suspends_expiry_at_idle_site` | Yes: two shutdowns of 20 days, an empty disk, no reported problem, and the expiry |
| `uncertain_site_delays_other_scope` | **No, and none can be:** rule 7 makes a leader with an unproven disk hear all sites. The test asserts the wait. |
| `scope_difference_reveals_masked_count`, `title_line_read_as_basket`, `two_restarted_coordinators_wait` | Limits since 0.4.0, which `DifferencingTest`, `AmbiguousInputTest` and `CoordinatorGroupTest` assert |
| `abandoned_queries_delay_warm_query` | **No test.** It is a speed target, and was missed in 0.4.0 too. |

## The analyses

A star marks what this review added. `TagsTest` and `ValuesTest` use HTTP through the Java client, and the command line, against brute force. `TutorialTest` runs each example.

| Feature | Generated data, HTTP, Java, command line | Inserts and expiries | An absent site | Python | Console | Tutorial |
|---|---|---|---|---|---|---|
| Weekdays, tags, hours | `TagsTest.eachScopeSelectsItsBaskets`, `commandsAgreeWithBruteForce` | `answersFollowInsertsCorrectionsAndExpiries`, `TagSimulationTest` | `absentSiteWidensEveryCountAndRefutesNoValue` | `test_scope_selects_the_tags_of_a_frame` | `tags.test.js` | Card holders |
| Groups, trends | `eachGroupHasItsCounts`, `trendIsEqualInEachInterface` | The same, for groups* | The same; a trend's bounds* | `test_counts_and_trend_by_group` | `trend.test.js` | The promotion |
| Item groups | `itemGroupCountsAsOneItem` | The real data below* | `ItemGroupSearchTest` | `test_item_group_counts_as_one_item` | `tags.test.js` | Any drink |
| `recommend` | `recommendationIsTheBestRuleOfEachConsequent` | As for tags* | As for tags* | `test_basket_keeps_the_best_rule_of_each_consequent` | `analyses.test.js` | Pasta |
| Values | `ValuesTest.commandEqualsBruteForceAndMine` | `measuresBelongToTheCutThroughCorrectionsErasuresAndExpiries` | `absentSiteIsNamedAndRenamesTheColumns` | `test_values_are_exact` | `measures.test.js` | Earns most |
| `adjustedLift` | As for values* | As for values* | As for values* | The same | `measures.test.js` | Large baskets |
| Dense bundles | `DenseBundleTest` | `CorrectionFaultsTest.restrictedAnswersAreSoundUnderRandomFaults` | The same | Only the filters, without a bundle | The same | `--include`, without a bundle |

**The adjusted lift had no independent check in the suite.** The simulation compared its inputs, the size profiles, under faults. The number itself was compared only with `mine`, which shares its code, and once outside the suite.
`TaggedReceipts.computeExpectedLift` now derives it from the baskets, and every rule of two items agrees to 1e-9. Longer rules and sizes above 16 have only the medians of `AdjustedLiftDataTest`.

**Real data** had been compared outside the suite for tags, trends and values, and not at all for item groups and `recommend`. `test_real_analyses.py` now compares all five with pandas on a quarter of Complete Journey, before and after an insert and an expiry.
It has no absent site. No test has a dense bundle in real data.

The speed targets R12 and R18 are in the [scorecard](scorecard.md).

## Fixes

| Fix | Verdict |
|---|---|
| S310 | Sound. Only the items of the view's rows decide a refusal. The other profiles enter the lift only for items with at least 5 baskets. |
| S311 | Sound. Totals of 0 to 4 give one range and one sum, and a token without masks is unaffected. |
| S312 | Sound. A lowest lower bound above 0 is at least 5 under a mask, so no bound or estimate of that batch is masked. |
| O290 | Sound for unmasked estimates. By reading, NDJSON still orders estimates below 5 by their true values, as in 0.4.0, while an analyst's client sorts a tree by the masked ones. Those rows can differ in order. |
| S270 | Sound. The log has no basket; a warning can name similar items, and a refusal a cell. |
| S271 | **S400:** `receipt=7,receipt=8` erased only 8, and succeeded. A repeated name now matches nothing. |
| S272 | Holds only while the date has its adoption. After an expiry, or an overwrite without one, a load with named fields inserts the erased receipt. That is a [limit](../decisions/erasure.md#limits), which the guarantees now state and `ErasureTest` asserts. |
| S273 | Sound. The sweep runs on the copy, after the check against the nodes. |
| L274 | **O401:** three customers' receipts with one number were reported as "the receipt", and the error about similar ids gave only the number of erased dates. The output now counts the receipts, both name the dates, and the help and a dry run point to `--date`. |

## The last changes

The reviewer read the others' product commits from ede646eb to bfbadaee, apart from a benchmark and a formatting; of the renames in e4e234c9 it read a sample and the message definitions.
It found no wrong answer, lost data or hang, and no test that got easier. Reading is no test under faults.

| Suspicion | Why it does not hold |
|---|---|
| A page's remembered operands hide a candidate whose sum has risen | Every addition passes the tail, and each merge first adds the tail's increases to the page. The operands' counts are read again in each search. |
| A remembered operand is outside a later plan | A tier's plan only grows |
| A block's bound skips rows of a snapshot | The bitwise OR is at least the maximum, and no caller passes a negative threshold |
| A cancellation drops another site's reply on an aggregator's link, or a repeat's | A call cancels only when it has ended, and no id is used again |
| The size bound changes when it skips single losses | One item has two subsets, which the sum already has |

**The smaller frame** does not affect an upgrade. With real processes of 0.4.0 and 876cf1df, without TLS, each side logged its message about versions, whichever was upgraded.
An upgraded site beside the old coordinator took a write in four runs that allowed retries. In one earlier run without retries, the primary still waited for its replica about 5 s after its start, on two busy cores; that log was not kept.

## Finding a change's package

From the README and `docs/architecture.md` alone, the reviewer placed 7 of 12 changes. Earlier readers scored 8 of 10, and the page had since gained their misses.

| Change | Guess | Code |
|---|---|---|
| A result format; a watch's heartbeat; a longer forecast; the delay before a probe is repeated | | Right |
| `erase` by dates; incremental backups | The site's packages | Right, without `cli.removal` and `cli.backup` |
| A setting | `node` | Right module; `node.configuration` |
| The delay of a group commit | `site.log` | `site.replication` |
| Reloading certificates | `runtime` | `node.process` and `runtime.security` |
| A metric of evictions | `engine.policy`, `server` | `engine.context` |
| The steps of drift summaries | `engine.counts` | `engine.monitor` |
| A column of the catalog | `core`, `coordinator.state` | `core.analysis`, `formats.reader`, `api.documents` |

The page's table now has a package for each miss, in no more words. No new reader has tried it.
