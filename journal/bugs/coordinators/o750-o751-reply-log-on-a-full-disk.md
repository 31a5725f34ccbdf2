# O750, O751: the reply log fills its disk, and a failed move loses a forecast

**Found by** the run of 0.5.0 with 600 sites on 80 machines. **Open.**

**How it showed.** The log grew from 10 to 24 GB, and the deep tier was discarded with the vector of an absent site. No count was wrong.

**Cause of O750.** `VectorStore.moveForecast` points a forecast at its copy before that is written. If the write fails, an open request has already offered the forecast, and its reply cannot be added.

**Cause of O751.** Refreshes pause only during a cleaning round, and not for 10 minutes after a failed write. In the simulation, 60 writes failed after an earlier failure, and none without one.

**A fix of O750 was read through, and not made.** Switching the pointer after the write suits the cleaner, which inspects its groups again after the round. But `addForecastHolder` moves a forecast outside a round.
An inspection between its write and its switch would list only the old record, so the cleaner could delete the new one. A request whose forecast is unreadable should be repeated without it.

**Tests**, expected to fail: `ReplyLogTest.failedMoveKeepsTheForecast` and `ReplyLogSizeTest.almostFullDiskDelaysRefreshesAfterAFailedWrite`.
No test shows the other gaps of the pause: outside a round, before all tiers are restored, and for a burst of refreshes, which reserve no bytes.
