# S10: an upper bound revealed a masked count

Found by the independent test of the clients; its script is lost. Beside an absent site of 100 baskets, a pair of substitutes had the bounds 0 and 102.
The 100 is public, so the other sites have 2.

**Cause.** The mask applied to the sum. `/v1/counts` masks the terms, and was safe.

**Fix.** `CutCounter`, which serves substitutes, comparisons and the subsets of rules, masks the sum of the exact sites before it adds an interval: the bound
is 104 for each count below 5. Such rows are stored and can be saved, so in a secured cluster this also applies to an administrator. Cost: such an interval is
up to 4 wider on each side. Test: `ResultLabelsTest.boundsOfAnAbsentSiteRevealNoSmallCount`.

## The rows of an approximate query

Their terms are summed in the engine, for all tokens at once. These masks on the finished row were
judged by reasoning, and none was built:

| Mask for a row whose lower bound is below 5 | Why it fails |
|---|---|
| Add `4 - lowerBound` to the upper bound | Where the upper bound is a subset's public count, the addition itself reveals the lower bound |
| Show the basket count | Every predicted row of a cold query has the lower bound 0, so early answers lose their bounds |
| Either | The estimate orders the rows, and a row is listed if its upper bound reaches `minCount`, so bisecting `minCount` finds the true bound |

On a real cluster the bug first showed elsewhere: `unlistedUpperBound` was 1,002 beside an absent site of 1,000 baskets.

**Fix.** `Approximation` masks before it widens, scales or lists. An itemset whose counted lower bound is below 5 gets the estimate 0 and the upper bound that a count of 4 would give,
so it is never a row, and `unlistedUpperBound` covers it. The bound of the untracked itemsets is at least 4 plus the absent sites' quotas and uncounted baskets. Predicted rows of a cold query keep
their bounds, and a stream intersects masked answers, so its bounds still only narrow.

**A wrong first version** masked whenever the highest possible basket count gave a threshold of 5. An administrator's converged answer of a date range with `minCount` 1 then lacked frequent itemsets,
which seeds 3, 25, 29 and 31 of the outage simulation showed. A converged answer's own `minCount` now decides, as it does for an analyst's access.

**Cost.** In a secured cluster such a row is not listed although its scaled estimate would be frequent, and `unlistedUpperBound` is up to 4 higher. This applies to an administrator too, whose answer can be
saved, unless its threshold is below 5. Approximate results that earlier releases saved keep their bounds.

**Tests.** `DisclosureTest.boundsBesideAnAbsentSiteRevealNoSmallCount` and `BoundsPropertyTest`. They replace an expected failure in `DifferencingTest`, whose stub engine supplied the finished sum.
