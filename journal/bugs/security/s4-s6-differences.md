# S4 and S6: differences of exact answers (unavoidable)

Found by the independent test of 0.3.0 (`scope_difference_reveals_masked_count`), and listed in scope-subtraction.md. An analyst counts 102 in the chain
and 100 in the south, and so has the north's masked 2. Two itemsets or two cuts likewise reveal one basket.

**No fix exists beside exact answers.** In each case the analyst makes two queries that the documents promise to answer exactly: both counts are above the threshold,
and both scopes are large. Their difference is then the small count, whatever any other reply masks.

| Difference | The two queries | Equals |
|---|---|---|
| Scopes | The chain, and all sites but one | That site's count |
| Itemsets | {a} and {a, b}, even in one answer | The baskets with a and without b |
| Cuts | Before and after a batch | The counts of that batch |

| Option, each judged by reasoning | Outcome |
|---|---|
| Mask the total of `/v1/counts` when a site outside the scope has a small count | The script passes, but two queries give the same difference, and the mask itself shows that the count is small |
| Refuse a query whose difference to another is small | Nearly every pair of scopes has such an itemset. The refusal reveals it too, and refusals may depend only on numbers of baskets. |
| Publish a cut only after 5 more baskets | An acknowledged write must be in the next exact answer |
| Noise or rounding | The answer is not exact |

What does not follow from exact answers was closed: staged baskets (S2), saved scopes (S5) and bounds beside an absent site (S10).
The audit log records the requests, completely since S3.

`DifferencingTest.knownBugTwoScopesRevealNoSmallCount` and `knownBugTwoItemsetsRevealNoBasket` show the differences.
