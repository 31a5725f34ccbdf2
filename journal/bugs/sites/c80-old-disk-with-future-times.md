# C80: an old disk from a time of wrong clocks could not catch up

**Found by** seeds 479 and 1518 of `RetentionSimulationTest`, which then wiped any disk that reported "different committed histories".

**How it showed.** A copy returned with an old or corrupt log that ended below the other's base. Its last record was stamped while the clocks were over 90 days ahead. The site took no writes until that directory was moved away.

**Cause.** No hash links such a log to the base, so their times are compared. The base had the time of the last dropped record, and times can go backwards.

**Fix.** The base keeps the latest time of all dropped records, so no earlier part of the same log is later. A base that an earlier release wrote still has only its last record's time.

The epoch's history id cannot replace the comparison. Only `restore-site` changes it, so a site that has started again from two empty disks has the same id as their predecessors (`LogBaseTest.oldDiskDoesNotOverwriteLaterHistory`).

**Tests.** `LogBaseTest.oldDiskFromATimeOfWrongClocksCatchesUp` timed out before the fix. The simulation no longer wipes a disk.
