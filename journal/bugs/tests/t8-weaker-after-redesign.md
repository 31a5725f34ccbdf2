# T8: four tests were weaker than the redesigns required

**Found by** an independent review of the tests that changed with [replicated marks](../../decisions/replicated-marks.md) and [retention](../../decisions/retention.md).

| Test | It accepted | It now asserts |
|---|---|---|
| `MonotonicCutTest.oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost` | Any outcome of the moved coordinator's query. It had no answer, so no cut could go backwards. | That the query and `confirm-cut` are refused |
| `SimulatedCluster.acceptLostChanges` | Every refusal of a single coordinator | That its disk was replaced since it last did not refuse, or that its log still lacked an earlier process's change then |
| `AutomaticWindowTest.assertOldestIsRecoverable`, `ClockJumpTest.assertNothingLost` | A reinsertion of nothing | That exactly the oldest batch is hidden first |
| `RetentionSimulationTest` | Different histories, by wiping a disk | That the site recovers by itself ([C80](../sites/c80-old-disk-with-future-times.md)) |
