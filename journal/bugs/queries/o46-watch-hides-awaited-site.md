# O46: a watch waited for a site without naming it

Found by the independent test of client histories (`watch_hides_awaited_site`). With a site down, a watch sent only empty heartbeats if that site was
uncertain, or if a dated `minSupport` gave too many itemsets without its baskets. The latter was a regression of the fix of C1.

**Cause.** A watch learned the awaited sites only from a converged answer, and neither case has one.

**Fix.** The engine reports those sites to the watch's listener, and the heartbeats name them. In the dated case, a watch with `allowLag: unreachable` does not wait:
the converged answer that it follows exceeds the limit, so it gets `RESULT_TOO_LARGE`, as in 0.3.0 and like a query with `stopWhenConverged`.
Forwarding every `waitingForSites` stage was rejected: it also precedes each converged answer, so a watch that does not wait would have named sites.

**Cost.** That watch ends, although the exact result may be small. While a site is uncertain every watch must still wait, or its cut could go backwards.

**Tests.** `OutdatedCountsTest.watchOfADateRangeNamesTheSiteWhoseBasketsItAwaits`, `MonotonicCutTest.statusAndWatchNameTheUncertainSite`,
`ConvergedAnswerTest.watchNamesTheSitesThatItAwaitsWithoutAnAnswer`.
