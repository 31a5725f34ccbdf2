# C27: a refused step blocked the warm queries of its tier

Found by the independent test of the query engine (`refused_step_blocks_warm_queries`); a regression of the fix of C13. A watch kept a large
tier in use, and a flash sale made another tier ask for a step that did not fit. After the sale had expired, every query of that tier that
needed any step, even one of two itemsets, waited 6 s and got `OVERLOADED`.

## Cause

Only a grant of memory or the tier's end left `Growth.Reserving`. The step outlived its query, and each later query waited for the size of
that step, or evicted idle tiers for it. A denied background step stuck in the same way, in service and in a build.

## Fix

- In service, a step counts as awaited only if it was planned for the threshold that a query waits for now. Any other denied step is
  cancelled, so the query plans its own. Background growth then plans nothing for 30 s, or it would repeat the step in each pass.
- A build keeps its denied step, because it holds its cut and would plan the same one. If a query arrives later and the step still does not
  fit, the build is discarded and the query starts one from the current counts.

Cancelling on each new revision of the counts was rejected: under steady writes the 6 s would never pass, and the query would time out.
A query that joins another's wait at the same threshold shares its refusal; its retry plans anew. A count-ahead build without memory still
waits until memory is free or a query needs it, and no other background build starts meanwhile.

Cost: a stalled build's work is lost, and a denied margin is planned again every 30 s.

Tests: `TierMemoryTest.refusedStepDoesNotBlockALaterSmallStep` and `stalledBuildDoesNotRefuseALaterQuery`. The first version of the latter
failed with the fix too. It queried at the instant of the expiry, and the watched bundle had 100 baskets for a `minCount` of 150; the new
build also asked for too much. Both were changed at once, so which of them caused it is not known.
