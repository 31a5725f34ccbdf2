# C29: bulk loads discard the tier that a slow site needs (open)

Found by the independent test of the query engine (`bulk_loads_discard_tier_of_slow_site`); the rest of C5. A slow site and a healthy one
each committed 105,000 baskets while no query ran, for a tier of 48,000. The warm default query then got no exact answer in 25 s. 0.3.0 fails too.

## Cause

`EvictionPolicy.discardOutdatedTiers` discards a tier whose backlog, without the largest of one site, exceeds 100,000 baskets and twice the
tier's. The new build needs every reachable site. When the rule applies, no refresh has yet shown which site is slow.

## Why it is open

The fix of C5, which leaves out one site's backlog, was the failed attempt. Two more were examined by reading, and neither was run.

- Building the successor beside the tier keeps the old counts. But the first queries after a load of the whole chain would then refresh the
  old plan with all new baskets, and could name every site as lagging, where they now wait for the build. That needs a measurement at full size.
- Discarding only when most sites have a backlog passes over this reproduction, and keeps the bug for a load of the whole chain.

Test, expected to fail: `OutdatedCountsTest.bulkLoadsKeepTheTierThatASlowSiteNeeds`, which loads every site.
