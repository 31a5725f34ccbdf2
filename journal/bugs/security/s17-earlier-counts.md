# S17: an analyst saw counts from before the check of the scope

**Found by** a developer, who looked for the mistake of [S13](s13-scope-at-the-cut.md) elsewhere.

**How it showed.** An administrator queried a date range that ended with a one-basket day, a batch filled that day, and the site went off. An analyst's query of that range got the lower
bound 21 from the administrator's tier, beside 20 for the range without that day.

**Cause.** The check refused counts that are later than the known dates, but accepted earlier ones. A first approximate answer can have such counts without any fault.

**Fix.** Earlier counts of a site are shown only if the scope divided none of its periods then, whichever days the changes since had, and it did not have fewer than 5 baskets. Otherwise an interim answer is
skipped, a last one gets `SITE_UNREACHABLE`, a watch waits, and a count bounds the site by its size. Asking for the dates at the counted position was rejected: an absent site cannot answer, and
each first answer would wait for a round trip. The save of an approximate result also checks the positions at which its sites were counted.

**Other places.** A watch that skipped an answer because of a reachable site waited for the next change of the set. It now starts again.

**Cost.** The test is conservative. It also fails if the uncounted baskets about equal those of the day before a date of the scope, or all those after it, and after an uncounted expiry if that day or
all later ones are empty. An analyst then gets no early answer, and none while that site lags. The independent test of the fix met that with one ordinary batch a day, so the leader
remembers 50,000 positions at which it has checked a range (`DisclosureTest.dailyBatchKeepsTheBoundsOfAnAbsentSite`). The cost remains for other positions, for `/v1/counts` and after a failover.

**Tests.** `DisclosureTest.earlierCountsOfAnAbsentSiteIsolateNoBasket`, `ScopeIsolationTest.earlierCountsAreAcceptedOnlyIfTheirScopeWasPermitted` and `ScopeDisclosureTest.watchRestartsUntilTheCheckCoversAReachableSite`.
