# The candidate search

## Problem

A snapshot copies the totals, and then finds the highest bound of any candidate: once with the absent sites' widths, and once without. In the [second real day](../measurements/waits.md#the-second-run), that search was
87% of the snapshots' time and 18% of the workers'. A deep snapshot took 150 to 200 ms by the samples. It stops the additions, so a query whose last site arrived during one waited for two.

## Limit

The copy reads 10 and writes 8 bytes for each of 9M itemsets, in 8 ms, after 4 ms for the pending increments. The search must compare 560,000 page bounds, which is under 1 ms.

## The wrong guess

The plan was to start the cutoff at the previous snapshot's highest candidate, because the search begins at the quota sum and visits each page that exceeds the cutoff so far. That gains nothing.
A count of the table of a multiplied launch, with 16M candidates, shows why:

| Sums above the final cutoff minus | Candidates | With a low parent | With a low sibling | Others | Pages |
|---|---|---|---|---|---|
| 0 | 174,901 | 84,334 | 90,567 | 0 | 29,714 |
| 1,000 | 199,464 | 94,269 | 105,182 | 13 | 32,871 |
| 4,000 | 285,316 | 121,668 | 140,188 | 23,460 | 56,403 |

A join's bound is the least of its cap and its operands' counts. Those 175,000 have a cap above the cutoff, and stay unpolled because an operand is below it. The page bounds know only the caps, so each search read
their pages, sorted their partitions' tails and found 90,000 siblings in the plan, with several cache misses each.

## Options

| Option | Verdict |
|---|---|
| Start at the previous bound | No gain, below |
| One pass for both bounds | It must visit all that is above the lower cutoff by the higher bound. With many absent sites that is the whole table, and it saves half at best. |
| A bound for each row | Excludes only the half with a low parent |
| A bound on the rise of all counts between two snapshots | A further pass over the plan, and one item on sale would void it |
| Compute only whether the bound is below `minCount` | Another result: growth and the statistics use the value |
| **A page remembers the low operands of its high sums, and a bound on its other sums** | Chosen |

A later search skips the page if those operands are still low, and the other sums' bound plus all increases since is too. That holds for any cutoff, either kind of counts and any later plan, so all searches share
one record, and concurrent ones may overwrite each other's. A page keeps at most 64 operands, which limits the heap to 19 bytes an itemset.

## Gain

The sums and 2,400 replies of a multiplied day's peak are replayed, with a snapshot after every 75 and a selection of the joins to poll after every 600. Times are mean thread CPU time in ms, in three alternating processes on a loaded machine.
All bounds and selections were equal before and after.

| 9.0M itemsets | Before | Starting at the previous bound | Low operands |
|---|---|---|---|
| Snapshot | 107, 110, 93 | 105, 120, 90 | 35, 25, 32 |
| Its slowest | 121, 198, 110 | 411, 512, 107 | 42, 35, 42 |
| Selecting the polls | 83, 81, 74 | 71, 85, 73 | 70, 48, 59 |
| Adding 75 replies | 41, 45, 29 | 39, 38, 31 | 40, 29, 38 |

A snapshot of 1.5M itemsets fell from 19 to 6 ms (one process each). Real sites have three times as many distinct candidates as their clones, and no real day has measured this.

What remains is 12 ms for the copy and 7 for each search, mostly cache misses on the operands' counts. `CandidateSearchTest` compares both bounds and the selection with a visit of every candidate, while sums, counts and absent sites change.
Four deliberate faults in the record's upkeep each failed it.
