# C2: concurrent scoped queries ended the leader

Found by the independent test of 0.3.0 (`concurrent_scoped_builds_kill_coordinator`). Eight queries with different `scope.sites`, each of
which fits alone, exhausted a heap of 512 MiB in 4 of 7 runs.

## Cause

`StepPlanner` compared one plan with the memory for all tiers. The budget of the scoped tiers was checked when a build started, when all
eight were still empty. Eight builds also held samples and reported candidates at once, whatever the heap.

## Fix

The reservation of [C13](../sites/c13-lowered-thresholds.md) also sums the bytes of all tiers at the coordinator, including the steps that have
been granted and are not yet counted. They may take 1.25 times the memory for counts. A build that has waited 6 s is discarded and its
queries get `OVERLOADED`, so that builds cannot wait for each other for good. One scoped build runs for each 256 MiB of heap, and at most
eight.

In one run of the script, the four queries of two sites were exact, and the four of three sites got `OVERLOADED`. With `--control` the
queries come in turn. Both forms passed 10 of 10 runs.

Cost: heaps below 2 GiB run fewer scoped builds at once, and large concurrent queries may have to be repeated.

Test: `TierMemoryTest.concurrentScopedQueriesShareTheMemoryOfTheCoordinator` is deterministic. Before, the tiers reached 262,136 itemsets
where 104,857 fit. It also checks that each refused query is exact when it is repeated 2 s later. An immediate repeat can still meet the
older rule for scoped tiers that were used within a second.
