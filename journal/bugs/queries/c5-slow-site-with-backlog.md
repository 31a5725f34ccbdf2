# C5: a slow site with a backlog blocked warm queries

Found by the independent test of 0.3.0 (`slow_site_with_backlog_blocks_queries`). With 18,000 uncounted baskets at a slow site, queries
were exact and listed it as lagging. With 21,000 they timed out.

## Cause and fix

Three rules took a large backlog for a healthy bulk load. The seeded property of `QueryTerminationTest` found the last two.

| Rule | Now |
|---|---|
| `LagFinder` never called a site with over 20,000 changes slow. | Such a site gets 8 s more than others, and then lags. |
| A `minCount` became a support by the verified baskets. The slow site's uncounted ones lowered it below the tier's, and the new build needed that site. | After 1.8 s the query also reads the tiers that cover it for the baskets that they have counted. |
| A tier was discarded when its backlog exceeded twice its baskets, also if all of it was at the slow site. | The largest backlog of one site is left out, unless the cluster has only one. |

Without the 8 s, a query right after a bulk load at a healthy site would usually omit that load. At 600 sites they held every answer back, so [they are gone](../../decisions/late-sites.md).

The second tier that covers a query is refreshed after 1.8 s. Before, its wait for the slow site began only when that of the first ended:
20.2 s in all in seed 756.

## What remains

Bulk loads at two sites still discarded the tier, until [C29](c29-bulk-loads-with-slow-site.md) removed that rule.

Cost: a default query that comes over 10 s (17 s for large tiers) after the start of a bulk refresh may list that site as lagging, where it
waited before. A bulk load at one site is refreshed, which can take longer than a new build.

Tests: `OutdatedCountsTest.slowSiteWithABulkLoadIsHeldAndNamed` and `uncountedBasketsOfASlowSiteDoNotMakeAMinCountCold`.
