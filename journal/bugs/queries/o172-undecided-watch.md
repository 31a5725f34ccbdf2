# O172: a watch missed the last change while a site was off

**Found** by seed 1232 of `ClusterSimulationTest.queriesCountsAndWatchesConvergeDuringOutages`. 24 s after the last commit, a watch's answer still lacked 28 frequent itemsets. The code is that of 0.4.0.

**Cause.** When an interval contains the threshold, `TierMonitor` first selects new steps, and calls the threshold unprovable only at the next evaluation. Only that makes the watch run a query.
Without drift summaries in progress, the next evaluation needed a further commit. An absent site's widths cause such an interval even while the tier follows every commit.

**Fix.** An evaluation that leaves a threshold neither proven nor unprovable is repeated.

**Test.** `DriftSummaryTest.watchReportsAChangeWhoseSetCannotBeProven` failed, as the new frequent item was not listed 10 s later.
