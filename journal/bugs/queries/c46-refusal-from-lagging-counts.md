# C46: the old counts of a slow site refused a query whose result fits

**Found by** seed 1110 of `QueryTerminationTest.everyQueryGetsThePromisedLastLine`, one of 300.

**How it showed.** A slow site expired the batch that had made the result too large. A later query got `RESULT_TOO_LARGE`, which names no lagging site.

**Cause.** The query held the site at its counted sequence, and applied the size limit there. The leader knew of the expiry from the site's probe.

**Fix.** The refusal counts only the itemsets that stay frequent whatever the slow sites have inserted and expired since. If those fit, the query waits for the sites.

The first version also made each step of a `topK` search wait. Reading the callers showed that this would replace an exact answer by a timeout, because the search raises its
threshold after a refusal. So those steps are refused at once. So are a watch, which any cut with a result that is too large can end, and a query that holds only unreachable sites.

**Cost.** Such a query can get `TIMEOUT`, which names the site, or a late refusal instead of an early one.

**Not examined.** The limit of a restricted result that is read from a wider tier is applied after the answer, and may rest on the same old counts.

**Tests.** `OutdatedCountsTest.refusalWaitsForASlowSiteWhoseChangesMayShrinkTheResult`, and the seed in `QueryTerminationTest.uncountedExpiryOfASlowSiteCausesNoRefusal`.

## A `topK` search kept a refusal from an earlier cut

**Found by** the independent test of this fix. 0.3.0 has it too.

**How it showed.** A site with slow reads expired its dense batch. `{"topK": 5, "exactOnly": true}` waited 10 s for the site, and then got `RESULT_TOO_LARGE` at a cut with one
frequent itemset.

**Cause, by the code.** `TopKSearch` bisected above the last refused threshold, also after its attempts had moved to a cut at which that threshold fits.

**Fix.** Each successful attempt reports how many baskets have expired up to its cut. If that number has risen since the attempt before the refusal, the search repeats the refused threshold
before it gives up. Inserts cannot shrink the result at a `minCount`. Repeating every refusal was rejected, because it adds the most costly attempt to each valid one.

**Cost.** A valid refusal takes one more attempt if a site expires baskets during the search, and can then become a `TIMEOUT`.

**Limit.** A search that ends while the site is still slow is refused at the cut that holds the site, as its steps are.

**Tests.** `TopKSearchTest.refusalAtAnEarlierCutDoesNotEndTheSearch`, which was expected to fail. Its miner now reports the expiry, as the endpoint does.
`validRefusalIsRepeatedOnlyAfterAnExpiry` counts the attempts. The case was not repeated on real processes.
