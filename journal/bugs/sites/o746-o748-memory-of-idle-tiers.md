# O746, C747, O748: idle tiers and dropped plans keep a site's memory

**Found by** the independent test of the limits, on 0.5.0. **Open.**

| Id | How it showed | Cause |
|---|---|---|
| O746 | After the advised expiry, a site with 2 items still refused each new one | The `ItemCounts` of an idle scoped tier stay at their position, with a reference to each item. `ItemLimit` counts those as the window's. |
| C747 | 208 queries with different date ranges ended a primary with 400 MiB | `MemoryBudget.getEntryLimit` grants each further plan an eighth of the budget, and `ProcessMemory` limits the total only from 10 copies on. The leader charges only tracked itemsets. |
| O748 | With 100,000 new frequent items on each date, the 16th date was refused | `PlanCounter` adds a reference to each item of its plan, and nothing removes it. By the code, `ScopeFilter` does the same for the values of a mapping. |

**Fix.** None was attempted. O748 looks small, but a `PreparedPlan` is shared by all copies, their forks and running scans, and has no owner. A code that is reused during a scan would give a wrong count.
A `Cleaner`, as in `ItemCounts`, needs a reachability fence around every use of the codes. With one, the test must also collect garbage to notice the fix.

**Tests.** `IdleTierMemoryTest`, expected to fail.
