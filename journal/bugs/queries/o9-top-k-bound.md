# O9: `unlistedUpperBound` rose in a top-k stream

Found by the independent test of 0.3.0 (`top_k_unlisted_bound_rises`): 72, then 89 at one cut, when an itemset with a wide interval left the top K.

**Cause.** The bound covered only what was unlisted at that moment. Keeping the earlier, lower bound would be false.

**Fix.** The earlier bound is now higher: the least value that covers all unlisted itemsets, and lies inside no listed interval. A row above it can never be
displaced, and every other row stays below it, so narrower intervals cannot raise it. One step, which covers only the rows that overlap the old bound, is not enough:
the next answer could take another step.

**Cost.** The bound of an approximate top-k answer is looser where intervals overlap.

**Test.** `ConvergedAnswerTest.unlistedBoundOfTopKDoesNotRiseWhenAWideIntervalIsDisplaced`.
