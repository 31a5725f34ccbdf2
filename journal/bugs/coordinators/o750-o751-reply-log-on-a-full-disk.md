# O750, O751: the reply log fills its disk, and a failed move loses a forecast

**Found by** the run of 0.5.0 with 600 sites on 80 machines.

**How it showed.** The log grew from 10 to 24 GB, and the deep tier was discarded with the vector of an absent site. No count was wrong. Two builds from the empty plan followed, of 46 and 65 s.

**Cause of O750.** `VectorStore.moveForecast` pointed a forecast at its copy before that was written. If the write failed, an open request had already offered the forecast, and its reply could not be added.

**Cause of O751.** Refreshes paused only during a cleaning round, not before all tiers were restored, and not for 10 minutes after a failed write. Bulk refreshes were all requested before any check.

**Fix of O750.** Forecasts and merged vectors both switch after the write. Until then, an inspection of the cleaner ends before the new record; it would otherwise list only the old one, and let the new one be deleted.
A reply whose forecast is known to be lost is requested again. The same mistake in the checkpoints is [O850](o850-failed-checkpoint-loses-tier.md).

**Fix of O751.** `LogSpace` derives the pause from the spare bytes; see [the decision](../../decisions/reply-log.md#at-the-limits-bursts-and-short-disks).

**After a lost tier,** the first attempt may fork an intact one, and builds for the lowest waiting threshold.

**Cost.** Near a full disk, queries of the largest tier wait for the cleaner. A forecast that is first found corrupt when it is added, and that no peer has, still discards its tier.

**Tests.** `ReplyLogTest.failedMoveKeepsTheForecast`, `ReplyLogSizeTest.almostFullDiskDelaysRefreshesAfterAFailedWrite` and `replyThatUsesALostForecastIsRequestedAgain` failed without the fixes.
`ReplyLogTest.replacementIsNotDeletedBetweenItsWriteAndItsUse`, `LogSpaceTest` and `TierPolicyTest.lostTierIsForkedFromAnIntactOneForTheLowestWaitingThreshold` use new methods, and were not run without them.
