# C1101, C1103, C1106, C1107: further ways to exhaust a coordinator's heap

The design is in [one memory account](../../decisions/memory-account.md#the-leaders-part).

| Id | Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|---|
| C1101 | The independent test of memory | One download of 3M itemsets with `values` ended a coordinator of 1 GiB | A request was charged at most a 32nd of the heap, and never refused | The rest is charged to the account before the rows are listed. It waits 8 s, or is too large. | `AnswerMemoryTest.valuesThatExceedTheHeapAreTooLarge`, `tableAboveItsBudgetWaitsForTheAccount` |
| C1103 | The same | 125 queries with different item groups ended one of 512 MiB, and 20 followed by a new catalog one of 300 MB | Each tier and each retained result kept a mapping, and each result a copy of the catalog | They are charged, once for each object | `TierMemoryTest.mappingsCountOnceTowardTheScopedBudget`, `ResultStoreTest.mappingsOfResultsAreChargedOnceAndLimited` |
| C1106, the rest of C59 | Twelve analysts with scoped queries, comparisons and rules near the plan limit, written for this fix | A coordinator of 256 MiB ended within a minute, in 5 of 5 runs | Steps, forks, predictions, decoded vectors and a follower's tiers did not wait for the account, or were not in it | They are, and an overfull account evicts idle tiers | `TierMemoryTest.largeStepWaitsForTheAccountWhileSmallTiersGoOn`, `excessesThatOutgrowTheAccountAreAnOverload`, `requestThatOverfillsTheAccountEvictsAnIdleTier`, `followerChargesItsTiers`, `SpeculationTest.samplesThatDoNotFitInTheAccountCostOnlySteps`, `EngineMemoryTest` |

The tests of C1101 and C1106, except `EngineMemoryTest`, failed without their fixes; the others were not run so. No test covers the fork that falls back to an empty plan, or the charges for the plan of a pending answer and for a snapshot that is being stored.

**Failed attempt.** The first fix of C1103 charged each tier for its whole mapping. The independent test then wrote a script for 40 concurrent queries at one level, which share one mapping; it passes with the shared charge.

**Wrong guesses** about the new catalog: that the catalog's cache of views held the memory, and then that charging the results sufficed. A dump showed the results' copies, and a refused result was still retained.
The views are now held softly too. The current catalog, its search index and the parsing of a new one are still charged at most a 32nd of the heap.

The same test once saw `ingest` report a full heap as malformed CSV, because the library wraps the error. It is now rethrown (`CsvRowsTest`, not run without the fix).

**Cost.** With 1 GiB, `values` are refused above about 1.3M rows, although 1.57M had worked. With 512 MiB and 92,000 items, about 15 queries a minute may have item groups of their own, and with 300 MB beside three levels in use, 4.

## C1107, open

The excesses of a refresh are charged, but only those of a step are limited, so a flash sale can take a tier in service beyond the account. It was seen only in a simulation with 1 MiB for the tiers.
The limit of a step would discard the tier, and with it the vectors of absent sites, which is worse wherever the estimate is too high. `TierMemoryTest.refreshStaysWithinTheAccount` is expected to fail.
