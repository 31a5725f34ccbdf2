# C29: bulk loads discard the tier that a slow site needs

Found by the independent test of the query engine (`bulk_loads_discard_tier_of_slow_site`); the rest of C5. A slow site and a healthy one
each committed 105,000 baskets while no query ran, for a tier of 48,000. The warm default query then got no exact answer in 25 s. 0.3.0 fails too.

## Cause

`EvictionPolicy.discardOutdatedTiers` discards a tier whose backlog, without the largest of one site, exceeds 100,000 baskets and twice the
tier's. The new build needs every reachable site. When the rule applies, no refresh has yet shown which site is slow.

## Fix

The rule is removed, with its exceptions from C5 and C17: it cannot know whether a new build will have every site. The tier is refreshed,
for which a site counts its window again, and grows. If it is then bloated, it is rebuilt in the background while it serves.
Leaving out one site's backlog, the fix of C5, was the failed attempt.

With two or all three sites loaded, the query is now exact after 10.3 s and lists the slow site as lagging.

## Cost

Six healthy sites grew to 6 million generated baskets. A query at 0.05% came 6 s after the load.

| Baskets before the load | Exact answer before | Now | Tracked itemsets before | Now |
|---|---|---|---|---|
| 30,000 | 1.6 s | 0.2 s | 39,869 | 43,637 |
| 9,000 | 3.2 and 5.4 s | 0.1 s | 41,871 | 51,777, with a rebuild in progress |

The full size was not measured. There, a healthy site that counts for over 10 s may be listed as lagging, unless most sites do.

Test: `OutdatedCountsTest.bulkLoadsKeepTheTierThatASlowSiteNeeds`, which loads every site.
