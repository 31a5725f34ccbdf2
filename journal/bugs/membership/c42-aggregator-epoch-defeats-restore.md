# C42: `restore-site` had no effect while an aggregator knew a higher epoch

**Found by** the independent test of the fix of [L37](l37-writes-known-to-an-aggregator.md), which caused it.

**How it showed.** A site at epoch 6 and the single coordinator lost their disks while an aggregator ran. `restore-site` succeeded, but the site stayed stopped until the seventh run.
The tester also suspected that the old report hides later commits. The simulation confirmed it: the copies lost two acknowledged batches unnoticed.

**Cause.** The restore's epoch exceeded only what the membership and the site's nodes knew, so it did not abandon the aggregator's report. `CommittedReports` also preferred any report of a higher epoch to one of a higher sequence.

**Fix.** The restore's epoch exceeds every epoch in which a commit was reported. A report replaces another only if neither its epoch nor its sequence is lower, and all remaining ones are passed on.

**Still open.** An aggregator that is paused or cut off during that `restore-site` brings its epoch later. The site then stops at the next restart of its copies, until a second `restore-site`.
Ignoring reports above the membership's epoch would undo L37 after the loss of a coordinator's disk, so that was not built.

**Cost.** About 50 more bytes a heartbeat for each restore of a site that does not serve, until the site passes the discarded sequence.

**Tests.** In `LostHistoryTest`: `oneRestoreAbandonsAHigherEpochThatOnlyAnAggregatorKnows` and `higherEpochAtAnAggregatorHidesNoLaterWrites`.
`aggregatorThatReturnsAfterARestoreDoesNotStopTheSite` is expected to fail.

**Since 0.5.0** the open case is gone, and its test passes. A restore draws a [history id](../../decisions/replacing-a-machine.md), and reports of an earlier history count for nothing.
