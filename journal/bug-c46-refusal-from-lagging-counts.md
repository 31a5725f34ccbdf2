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

## Open: a `topK` search keeps a refusal from an earlier cut

**Found by** the independent test of this fix. 0.3.0 has it too.

**How it showed.** A site with slow reads expired its dense batch. `{"topK": 5, "exactOnly": true}` waited 10 s for the site, and then got `RESULT_TOO_LARGE` at a cut with one
frequent itemset.

**Cause, by the code.** `TopKSearch` bisects above the last refused threshold, also after its attempts have moved to a cut at which that threshold fits.

**Why it stays open.** It was found too late for a fix and its independent test, so none was tried. A refusal names no cut, so the search cannot tell that it is outdated.
Repeating the refused attempt is a small change, but adds the most costly attempt to every valid refusal, which can then become a `TIMEOUT`. The leader may also repeat a
stored refusal. No answer is wrong.

**Test.** `TopKSearchTest.refusalAtAnEarlierCutDoesNotEndTheSearch` is expected to fail.
