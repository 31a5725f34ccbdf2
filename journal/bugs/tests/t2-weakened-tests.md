# T2: tests that were changed after a failure

**Found by** the review of 0.3.0's tests. A model that wrote none of these tests judged each, by removing its mechanism where there was doubt.

## Mechanisms

| Mechanism | Mutation | Former test under the mutation | New test | With, without the mechanism |
|---|---|---|---|---|
| A limit on margin polls | `MAX_MARGIN_POLLS` is 2^29 | Passes | `BulkGrowthTest.marginStepsStopDoublingAtTheirLimit` | Largest step 10,699, 18,945 |
| Commits share a refresh | Each refresh advances one sequence, without long polls | Passes with 20 refreshes | `LeaderWorkTest.checkRefreshesOfABurstBehindASlowLeader`, with the original limit of 10 | 8, 100 refreshes |
| The wait for late sites | `WAIT_NANOS_PER_ITEMSET` is 0 | `LateSitesTest` passes | `LateSitesTest.eachLateSiteExtendsTheTimeoutOfAStep` | Bounds after 3,980, 3,120 ms |
| A new leader restores forecasts | `TierStorage` restores none | Fails in all 8 seeds | None needed | |

The former tests remain, with their limits.

**Margin polls.** The first guess was that a rebuild replaced the tier too early; blocking it changed nothing. The cause was ties. Excesses are rounded, so two sites with equal
baskets give few distinct bounds, and a step takes every candidate at its lowest bound: with 400 items, a limit of 4,000 polled 63,035. The limit is therefore soft in the product too.
That costs a query time behind the step and changes no count, and it was left. The new test has 12 sites with different baskets. With an item probability of 0.6 instead of 0.62,
its growth ended after one margin step, because the remaining bounds were below the trigger.

**Refreshes.** A limit of 25 in 2.5 s follows from round trips of 100 ms alone, so it cannot see a queue that drains later. The limit of 10 did not fit that workload, which also delays the site's own links.
The new check delays only the leader, and counts until an exact answer. A first mutation queued the positions that the leader had verified, and gave 6 refreshes: those already come one a round trip.

**Late sites.** Delaying all their messages by 3.1 to 4 s gave one computation of bounds with and without the wait, probably because silent sites become unreachable first. The test drops only their advances.

**Forecasts.** Filling the windows removed only sites that had declined. Those have no forecast to restore, and declines are kept in memory, so a new leader asks once more.

## Readers and `ingest`

| Change | Verdict |
|---|---|
| `age=30` became `age=low`, and `Weekday` got `--ignore-column` (a17e54bd) | The refusals are intended: the inputs have the form of `tea=2` and of a `Units` column. But no test held the former inputs any more. Both are back, as refused by default and read whole with the option. |
| The message for `tea 2 jam 1`; numbers instead of names in a file of numbers (a17e54bd) | As strict. The first is still refused, and the second still asserts the stored baskets. |
| `--additional` in several cases (850718b8) | As strict for the specified behavior. Each still asserts the stored baskets, and new cases assert the refusal without the option. |
| Two messages need only name `--additional` | As strict: the check of sampled runs, which gave the former message, is gone. Both inputs are still refused. |
| No test pins the hashes in written batch ids | Ids have no hashes any more. Other cases pin the prefix, and `UpgradeTest` reads the ids of three releases. |

## Tests that changed with the fixes for 0.3.0

| Test | Verdict |
|---|---|
| `ReplyLogSizeTest.restartDuringCleaningReadsOnlyTheCheckpointAndRecentReplies` (bf545ee6) | Stricter: the same limit on a rising counter, after 3 s instead of 0.4 s |
| `SavedResultsTest.keepsAValidViewAndChangesItUnderTheSameId` | It follows the documented change, but had lost the case with `replace` under the same id. That is back. A new assertion refuses an analyst's change of another author's view without `replace`. |
| `CutChecker`, `SimulatedHistory` (b7728af0) | Freshness is stricter. Bounds are now checked only for approximate answers of a date range. All other answers have `basketCount` as both bounds (`Answer.getBasketCountBounds`), and that must equal the oracle's, so nothing is lost. |
| `SpareRecoveryTest.spareThatReturnsLateCompletesTheCopies` | Weaker, because its copies now wait. `spareThatReturnsLateCompletesCopiesThatAlreadyServe` restores the case. |

The independent test of the core read every test line of 0.3.0 that was changed for 0.4.0, up to f18dc4aa. It found no deleted test file and no changed seed. `WatchTest` is weaker by itself,
and [two other tests](../queries/c6-blocked-exact-answers.md) hold its assertion. `ReplyLogSimulationTest.electLeader` polls for 50 ms instead of waiting 10 ms, which it accepted as setup.
