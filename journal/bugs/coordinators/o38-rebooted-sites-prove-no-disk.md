# O38: a restarted coordinator waits for an absent site if the other sites have rebooted

This describes release 0.4.0. [Replicated marks](../../decisions/replicated-marks.md) have since replaced its mechanism and closed its open cases.

**Found by** seed 398 of `ClusterSimulationTest.queriesCountsAndWatchesConvergeDuringOutages`, one of 500. **Open.** It came with the fix of [W14](../membership/w14-former-host-evidence.md).

**How it showed.** One of two sites was off. The other's machines had just rebooted when the coordinator's process restarted. Every query then waited for the absent site.
The manual of 0.3.0 promised no wait once both copies of half the sites report.

**Cause.** A rebooted node echoes no leadership id, because its disk may be old. Too few echoes remain to prove the coordinator's disk.

**Why it stays.** Echoing the id from the disk is the code of 0.3.0, and lets a cut go backwards: `MonotonicCutTest.oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost` reboots
such a copy. In both runs the coordinator sees a valid witness and rebooted copies with its last id, so it cannot wait in one and answer in the other. A fence that needs both copies
would separate them, and would stop queries beside one dead copy instead. `confirm-cut` ends the wait.

**Test.** `MonotonicCutTest.restartDoesNotWaitForAnAbsentSiteAfterTheOthersHaveRebooted`, expected to fail.

**Seeds.** About 1% of the scenario's seeds meet it, and a change of timing moves them. Seed 60 did, and 331, 428, 500 and 570 among 200 to 599; CI runs 0 to 59.
In seed 60, one of two sites reboots as the other goes off and the coordinator restarts. With a build that echoes the id from the disk, all five ran to their end
and passed the history check, so they hide no other fault.
