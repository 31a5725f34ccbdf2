# S10: an upper bound revealed a masked count (partly fixed)

Found by the independent test of the clients; its script is lost. Beside an absent site of 100 baskets, a pair of substitutes had the bounds 0 and 102.
The 100 is public, so the other sites have 2.

**Cause.** The mask applied to the sum. `/v1/counts` masks the terms, and was safe.

**Fix.** `CutCounter`, which serves substitutes, comparisons and the subsets of rules, masks the sum of the exact sites before it adds an interval: the bound
is 104 for each count below 5. Such rows are stored and can be saved, so in a secured cluster this also applies to an administrator. Cost: such an interval is
up to 4 wider on each side. Test: `ResultLabelsTest.boundsOfAnAbsentSiteRevealNoSmallCount`.

**Open: the rows of an approximate query.** Their terms are summed in the engine, for all tokens at once. These masks on the finished row were
judged by reasoning, and none was built:

| Mask for a row whose lower bound is below 5 | Why it fails |
|---|---|
| Add `4 - lowerBound` to the upper bound | Where the upper bound is a subset's public count, the addition itself reveals the lower bound |
| Show the basket count | Every predicted row of a cold query has the lower bound 0, so early answers lose their bounds |
| Either | The estimate orders the rows, and a row is listed if its upper bound reaches `minCount`, so bisecting `minCount` finds the true bound |

A fix must mask the terms in the engine, before it lists rows. `DifferencingTest.knownBugUpperBoundOfAQueryRevealsNoSmallCount` shows the bug.
