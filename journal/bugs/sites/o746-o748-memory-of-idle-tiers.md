# O746, C747, O748: idle tiers and dropped plans kept a site's memory

**Found by** the independent test of the limits, on 0.5.0. Its three scripts pass now. The design is in [a site's account](../../decisions/site-account.md).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| C747 | 208 queries with different date ranges ended a primary with 400 MiB | Each further plan got an eighth of the budget, and the total was limited only from 10 copies on. The leader charges only tracked itemsets. | Every process has a limit. The leader marks its finished scoped tiers, and a copy evicts them. | `TierMemoryTest.idleScopedTiersReturnTheMemoryOfTheirSites`, `IdleTierMemoryTest.countsOfManyTiersFitInTheHeap`, `scopedTiersAreEvictedInsteadOfRefusingFurtherOnes` |
| O746 | After the advised expiry, a site with 2 items still refused each new one | The counts of an idle tier stay at their position, with a reference to each item | While there are many items, counts that precede an expiry are dropped after 30 s, or moved if their tier is active | `IdleTierMemoryTest.idleTierKeepsNoExpiredItem` |
| O748 | With 100,000 new frequent items on each date, the 16th date was refused | `PlanCounter` added a reference to each item of its plan, and nothing removed it | The cache releases the codes with the plan. Each scan holds them too, and one that starts later encodes the names again, so the plan needs no single owner. | `IdleTierMemoryTest.droppedPlanKeepsNoExpiredItem` |

The simulation failed without the leader's mark, with 6.6 MB under a budget of 1 MiB. Three of the other tests were expected to fail before, and asserted these bugs.
The script of O746 no longer shows its bug: its last write has one new item, which fits in the gap that a refused batch leaves. The test is the evidence.

**Cost.** The next refresh of an evicted tier scans its scope again.

**What remains.** `ScopeFilter` never releases the codes of a mapping's values. That is about 50 bytes for each distinct category or group name, and only beyond 65,534 items.
