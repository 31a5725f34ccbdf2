# C743: blocked checkpoint writes take every scan thread

**Found by** the independent test of open leads, on 0.5.0.

**How it showed.** A process with two scan threads held three primaries, and its disk blocked in `fsync`. Queries got `TIMEOUT` beside healthy replicas, and all nodes were ready.

**Cause.** `PlanMaintenance.writeCheckpoint` writes and syncs inside a scan task, which cannot yield there. The copy still answers probes, so the leader is slow to ask the other one.

**Fix.** The scan task only encodes the counts. A thread of its own writes the file, at most one for each copy. Its calls count toward the [disk's health](../../decisions/disk-health.md), so the node is also not ready, and is replaced.

A blocked read takes a scan thread too. At a site without a spare, the simulation then showed an exact answer after 140 s. So the leader now sends scans to the copy whose disk works, and to the other only after a refusal or six attempts.

**Cost.** Each copy holds one compressed checkpoint in the heap for as long as its write blocks.

**Test.** The site's `BorderMaintenanceTest.checkpointBlocksNoScanThread`, which was the expected failure. It shows the sync on the scan pool and not the timeout, because a simulated pool has no limit of threads. `BadDiskTest` has the blocked scans, and failed before that change.
