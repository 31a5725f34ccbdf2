# O58: one query's denied step refused other thresholds

Found by the independent test of the query engine (`denied_step_ends_other_watch`); a regression of the fix of C13 that
C27 left. While a query at `minCount` 1000 waited for memory, a query and a watch at 5000 needed one more itemset. Both got `OVERLOADED`.

## Cause

A tier grew only for its lowest awaited threshold. When that step had waited for 6 s, every demand of the tier was refused. So was every
query that shared a denied build, at up to four times its support.

## Fix

- A tier reports the threshold whose step was denied. Only that threshold and lower ones are refused.
- During a denial, and for 30 s after a cancelled step, the tier grows for the highest awaited threshold that is incomplete.
- A query above the support of a denied build starts its own once that build has been discarded.

Narrowing the refusal alone was rejected by reading: two clients that repeat large queries in turn would starve the small step.

Cost: the large step is planned again after each small one, and its 6 s start anew. If higher thresholds need steps more often than that,
the large query ends with `TIMEOUT` instead of `OVERLOADED`. A query that shares a denied build still waits up to 6 s.

Tests: `TierMemoryTest.deniedStepDoesNotBlockAHigherThreshold` and `deniedBuildDoesNotRefuseAHigherThreshold`.
