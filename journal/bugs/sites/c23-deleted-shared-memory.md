# C23: a deleted shared-memory directory blocked all queries

**Found by** the independent test of the fix of [W14](../membership/w14-former-host-evidence.md), which had caused it.

**How it showed.** The directories of running site nodes in `/dev/shm` were deleted, as systemd-logind does at a logout. After the coordinator's next reboot every query timed out.

**Cause.** Reading the former id failed before the new one was written, so no site echoed the leader and the fence never completed.

**Fix.** `SharedMemory` creates and checks its directory before each use, which also restores the witness of commits, the clock's reading and the coordinators' record. An unreadable
`leadership` file counts as a corrupt one, and is overwritten.

**Cost.** Three more `stat` calls for each commit; not measured. **Test.** `SharedMemoryTest`.
