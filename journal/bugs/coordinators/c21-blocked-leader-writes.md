# C21 and C22: a leader with blocked writes, or at a quota, stayed

**Found by** the independent test of the operator's tools, in the fix of [C14](c14-leader-disk.md).

**How it showed.** In a deployment, the leader's file system hung (C21), or its quota was reached (C22). It stayed ready beside two healthy followers, and every query hung or got `UNAVAILABLE`.

**Cause.** The leader noticed a stall only while a Raft entry waited for its flush, and a full disk only by the free space. But each query fails earlier, at the audit log, so no entry
is appended; and a quota does not reduce the free space. The tests of C14 had no audit log.

**Fix.** Each second, on a thread of its own, the leader writes, syncs and truncates 4 KiB. After 10 checks without a success it leaves the group, under the conditions of C14. The
query of the free space moved to that thread, because it blocks on a lost network volume too. The file is truncated and not deleted, so that a copy of a live directory meets no vanishing file.
Counting the audit log's errors was rejected: it does not see a call that never returns.

**Not covered.** A fault of `audit.log` alone, such as wrong permissions, or no free inode at its rotation.

**Cost.** One sync a second on the leader of three. **Test.** `LeaderDiskTest.idleLeaderWhoseWritesBlockOrFailLeavesAndReturns`.
