# C32: the itemsets of expired baskets refused a query

Found by the independent test of the query engine (`obsolete_itemsets_refuse_query`); 0.3.0 has it too. A flash sale with 1.3 million
itemsets was queried and expired. A second one with a million, which fits alone, then got `RESULT_TOO_LARGE`, still after 180 s.

## Cause

A plan never shrinks, and `StepPlanner` compared all of it with the limits. `BuildHistory` took that failure as a property of the baskets,
until the next expiry or for an hour. A fork inherits its parent's plan, and had the same fault.

## Fix

At the limit of the heap or of the tracked itemsets, the planner counts the inherited itemsets that are too rare for a new build to poll.
If the step fits without them, the failure is marked `needsRebuild` and refuses nothing. Until a build of that space has finished, no tier is
forked or lowered in place, so the query builds from the empty plan. Such a build inherits nothing, which makes its failure final.

Treating the failure as a defect of the tier was rejected by reading. It would discard a tier that a slow or absent site needs, as in
[C6](c6-blocked-exact-answers.md).

Cost: a true refusal can take one more build. While other queries keep the old tier in use and both do not fit, the query gets `OVERLOADED`.

Tests: `TierMemoryTest.obsoleteItemsetsDoNotRefuseAQuery`, in place and with a fork.
`newBuildRefusesWhatDoesNotFitWithoutObsoleteItemsets` checks that the builds end, and passed before too.
