# W79: a watch missed its loss of exactness

Found by the independent test of client histories (`watch_misses_loss_of_exactness`). South was down with 500 baskets of jam, and the tier had
taken a step without it. North sold 800 more. A watch at `minCount` 1000 kept its exact set without jam, while a query was converged. 0.3.0 has it too.

## Cause

`DriftEstimate` proved a set with `getAllowedWidth`, which is capped at 10% of `minCount`. That width only decides whether further polls are worthwhile.

## Fix

The proof uses the whole untracked bound. A threshold that this bound reaches is unprovable at once, so the watch runs a query. Changing only the
slack was rejected by reading: the monitor would select new steps, and wait for another commit.

The other uses of the capped width plan growth, decide convergence or select the threshold of an approximate listing. None is a proof.

Cost: while an absent site may hide a frequent itemset, each round of the monitor refreshes the tier instead of asking for drift summaries.

Test: `OutdatedCountsTest.watchReportsItsLossOfExactnessWhileASiteIsUnreachable`.
