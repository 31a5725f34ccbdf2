# C26: a past disk error prevented the replacement of a dead copy

**Found by** a lead in the list of known bugs, and reproduced in the simulation.

**How it showed.** A write failed on a full disk, the other copy died, and space was added. The spare never took over, and the site accepted no write.

**Cause.** `DISK_FAILED` ended only with the next successful write to the log, and a copy without its peer attempts none. The opposite error had the same cause:
a full disk that had not yet failed a write passed for a working one (bug-c14-leader-disk.md).

**Fix.** A copy whose peer is silent or reports a failed disk writes and deletes 64 KiB each second. The leader takes it as a survivor only while that succeeds.
Success also ends `DISK_FAILED` if the peer is silent; with a live peer it must not, because a disk with room for the probe may have none for a batch.

Ignoring the survivor's `DISK_FAILED` was rejected: if the disk is still full, it cannot store the epoch, and queries stop too.

**Failed attempts.** The first version probed whenever a copy was not replicating, and so at each reconciliation. That shifted the timing of
`SpareTest.spareFollowsEitherCopyAndReclaimsExpiredBatches`, whose bound of 20% is about the garbage that compaction tolerates. The second missed the peer's silence,
because `DISK_FAILED` hides it and no listener ran.

**Cost.** One synced write each second at a site that lacks a copy. The replacement of a primary with a failed disk starts up to 1 s later.

**Test.** `CopyFailoverTest.deadCopyIsReplacedAfterTheSurvivorsDiskHasRecovered`, for either copy.
