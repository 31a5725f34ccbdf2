# C28: one large plan ends a packed site process

Found by the independent test of the query engine (`large_plan_exhausts_packed_site_heap`). Two processes of 384 MiB held 100 copies each. One
query had 2,097,151 itemsets with a count of 300 at every site, and a process ran out of heap. 0.3.0 also loses a process.

## Cause

`MemoryBudget.checkPlanSize` charges a plan once for the process, although each copy keeps its own counts. `getItemsetCapacity` knows the
copy's share, but is raised to 1,048,576 for each copy, and `MemoryPolicy.fitsAtSites` lets a tier alone always fit.

A heap histogram showed more: 305 MB in use with only 64 MB of counts. A plan takes about 30 bytes for each itemset, and each
thread's report over 32. Generated data showed the crash too: see the 600 sites below.

## Fix

In a process with 10 or more copies, `ProcessMemory` sums the counts and decoded plans.

- A build reserves its counters while they grow, and is refused with `TOO_MANY_CANDIDATES` above the limit. The query gets `RESULT_TOO_LARGE`.
- A standby's build is refused earlier. A move over new baskets, which may widen the counters, and a small plan are refused later.
- Large reports of steps wait for each other unless they fit together.
- When memory is scarce, a smaller step drops the plan of the step that it replaces.

## Failed attempts

| Attempt | Result with 100 copies in 384 MiB |
|---|---|
| Only the reservation of counts | Out of heap before any refusal |
| With queued reports | Refused, then out of heap in the second build |
| With charged plans | Out of heap while the coordinator tried smaller steps, also in the control |
| Replaced steps dropped; counts may take a third of the heap | Out of heap; the control survived |
| Counts may take a quarter | `RESULT_TOO_LARGE` after 54 to 104 s in three runs, and the next query was exact |

## Cost

| Load | Before | After |
|---|---|---|
| 600 generated sites, 1.2 million baskets, two processes of 1,500 MiB: 0.05% and 0.01% | Exact | Exact |
| The same at 0.005% | Both processes ran out of heap | `RESULT_TOO_LARGE` |
| Control: 64 copies in 384 MiB, 2,097,151 itemsets with counts of 100 | Built, with 40 full collections a process | `RESULT_TOO_LARGE` |

The limit is an estimate, calibrated on these loads with two threads. The working memory of scans and the reports of refreshes are not charged.

Tests: `PackedCopiesTest`. Its first version multiplied one copy's bytes by 400, which no shared limit can observe. It now runs several copies
beside a reservation for the earlier ones, and requires the refusal.
