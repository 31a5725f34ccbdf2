# O790 to O792: the memory account refused requests that 0.5.0 answers

**Found by** the independent test of the coordinator's fixes, with a heap of 512 MiB. All three were regressions of [the memory account](../../decisions/memory-account.md), and were never released.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| O790 | Of 12 comparisons that waited for a paused site, the 4 oldest got `OVERLOADED` | A scope was checked for a repeat only before the wait for the other, and its answer was dropped during that wait | Scopes are repeated until both answers are present, or until the timeout. Both are taken under one lock. | `AnswerMemoryTest.comparisonRepeatsAScopeThatWasDroppedWhileTheOtherWaited` |
| O791 | With a site off and no writes, the fourth waiting `topK` search got `OVERLOADED` | Searches that had converged filled the budget of contents, and a new one needs its content for its next step | A converged step evicts the contents of idle searches that have converged, oldest first. Those go on waiting and do not fail. | `WaitingQueryMemoryTest.waitingTopKSearchesDoNotRefuseLaterOnes` |
| O792 | A comparison of 1.57M exact itemsets with a small approximate baseline got `RESULT_TOO_LARGE` | The scope's rows were priced by the baseline's exactness | The rows of an exact scope are priced as exact | `AnswerMemoryTest.rowsOfAnExactScopeAreNotChargedForTheBoundsOfItsBaseline` |

Each test failed without its fix, with the error of the find.

## Cost

A repeated scope has a later cut. A search whose content was evicted sends its next approximate answer only at a later cut; its exact answer is unaffected.

## What remains

From the code, not reproduced:

- Only searches are evicted. If other queries, or searches that are still in their steps, fill the budget, a search still gets `OVERLOADED`. So does one that is evicted between two steps.
- A large approximate scope beside an approximate baseline is still priced at 320 bytes a row, which may refuse a comparison that would fit. Lowering it needs a measurement of the live heap.
