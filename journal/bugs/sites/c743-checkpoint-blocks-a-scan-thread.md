# C743: blocked checkpoint writes take every scan thread

**Found by** the independent test of open leads, on 0.5.0. **Open.**

**How it showed.** A process with two scan threads held three primaries, and its disk blocked in `fsync`. Queries got `TIMEOUT` beside healthy replicas, and all nodes were ready.

**Cause.** `PlanMaintenance.writeCheckpoint` writes and syncs inside a scan task, which cannot yield there. The copy still answers probes, so the leader is slow to ask the other one.

**Fix.** None was attempted. The scan task should only encode the counts, and leave the write to a thread that may block.

**Test.** The site's `BorderMaintenanceTest.checkpointBlocksNoScanThread`, expected to fail. It shows the sync on the scan pool and not the timeout, because a simulated pool has no limit of threads.
