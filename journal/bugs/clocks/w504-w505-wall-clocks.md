# W504, W505: wrong wall clocks forgot batch ids and expired batches

**W504, found by** the independent test of the core. A primary restarted without a coordinator, with a clock that was a year off. After 4,096 writes the site had dropped a batch that had expired minutes before, and its repeat counted again.
The stamps of the records decided their age, and without a coordinator a stamp was the primary's clock alone.

**W505, found by** the independent inventory of the documents, which listed it as a limit (L13). A primary rebooted while its clock and the leader's were up to 31 days ahead. Days of the window left the exact answers until `retained reinsert`.

**Fix.** Records age by the monotonic clock. A gap of over 24 hours needs a clock that has run through it, or `clock/confirm`. [running-clocks.md](../../decisions/running-clocks.md) has the options and the costs.

**Tests.** `LogBaseTest.wrongClocksOfAllNodesDropNothing` and the cases of `ClockJumpTest` that lose nothing failed on 0.5.0's code. `LogBaseTest.recordsAgeAcrossRebootsButNotDuringThem` passes on both.
The independent scripts of [W500](../sites/w500-dropped-revisions.md) that drop a batch by wrong clocks no longer reach a drop; `DroppedBatchTest` has their histories.
