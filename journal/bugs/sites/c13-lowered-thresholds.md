# C13: lowering the threshold step by step ended a site

Found by the independent test of 0.3.0 (`lowered_thresholds_exhaust_site_heap`). One analyst went from `minCount` 150 down to 8 on a site
of 400 MiB. Both copies ran out of heap, and again after each restart, because the coordinator still listed the same tiers.

## Cause

A site checked each plan alone. The coordinator knew the site's capacity for all tiers together, but used it only to end count-ahead and to
omit a margin. Each lowering forked the deepest tier, and up to five lowered tiers stayed. A site also kept the counts of a discarded tier
for 30 s, so an eviction freed nothing in time for the next step.

## Fix

- A step to a plan above 200,000 itemsets first reserves its size (`MemoryPolicy`, `Growth.Reserving`). The tiers of each site together
  may take 1.5 times its capacity. For a query, idle tiers are discarded to make room, and the step starts a second later.
- If the tiers in use leave no room for 6 s, the query gets `OVERLOADED`. That time outlasts the 5 s after which an unused tier is idle.
- Eviction applies the same sum, so a stored set of tiers that is too large shrinks.
- A copy whose plans exceed a quarter of its capacity drops a version as soon as the coordinator stops listing it.

The decision is at the coordinator because a site cannot know which tier is dispensable. A site's refusal counts as a defect of the
new tier, which would have refused thresholds that fit alone. All growth passes through `Growth.extendPlan`: polls, quota steps, samples,
templates and background margins. A step of a tier in service that adds up to 50,000 itemsets is always granted, so that new baskets
cannot stall a warm query.

The script now gets exact answers down to `minCount` 9 (2,630,541 itemsets), and `RESULT_TOO_LARGE` at 8. Production heaps were not tried.

Cost: a lowering can wait about 6 s for memory, and an evicted tier is built again when it is next needed.

Test: `TierMemoryTest.loweredThresholdsStayWithinTheCapacityOfASite` (2,097,148 tracked itemsets before, for a capacity of 1,048,576). Its
first version took the peak of `status`, which also counts a fork that waits for its memory and that no site has seen. Only the script
covers the early drop at the site.
