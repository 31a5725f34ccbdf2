# C28: one large plan ends a packed site process (open)

Found by the independent test of the query engine (`large_plan_exhausts_packed_site_heap`). Two processes of 384 MiB held 100 copies each. One
query had 2,097,151 itemsets with a count of 300 at every site, and a process ran out of heap. 0.3.0 also loses a process.

## Cause

`MemoryBudget.checkPlanSize` charges a plan once for the process, although each copy keeps its own counts. `getItemsetCapacity` knows the
copy's share, but is raised to 1,048,576 for each copy, and `MemoryPolicy.fitsAtSites` lets a tier alone always fit.

## Why it is open

Two fixes were examined by reading, and neither was run.

- Charging each copy a fixed size for each itemset refuses plans that fit. A page of `PagedCounters` is absent or as narrow as its values,
  so small stores take far less than the 24 bytes of the estimate. The finder's run with 64 copies of such a plan and counts of 100 passed.
- Summing the used bytes of all copies at the check comes too late: a predicted step goes from nothing to the whole plan at once.

A fix needs a reservation for the process that is charged while the pages are allocated, and whose refusal hits only the growing plan.

Test, expected to fail: `PackedCopiesTest.countsOfAllCopiesFitInTheHeap`. One of 400 equal copies accepts a plan whose counts take
405 MB in all, for a heap of 256 MiB.
