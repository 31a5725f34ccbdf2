# C744, C745: a leader keeps leading with disk faults that its probe misses

**Found by** the independent test of open leads (C744), and a review of what C21 left open (C745), on 0.5.0.

**How it showed.** All three coordinators stayed ready, and no election followed.

- C744: the leader's disk fails reads and takes writes. Each save waited for 68 s and got 503, because no follower could copy its attachment.
- C745: only the leader's `audit.log` cannot be written. Every query failed.

**Cause.** `DiskProbe` writes one file of its own and reads nothing. Neither `ValueFiles` nor `AuditLog` reports its errors to the check of the disk.

**Fix.** The state, the saved results, the reply log and the audit log report to one [health signal](../../decisions/disk-health.md), and the probe reads too. A coordinator with a failed disk is not ready, and reports
the longest sync duration to its peers, so the existing handover moves the leadership. It stays in the group, because its vote is still good. No leader hands over to such a follower, even if that reaches more sites.

A follower appends no audit line, so the probe opens that file too, and after a failure repeats an append, which it truncates. A save no longer waits for the copy of a file that a peer could not read.

**Cost.** Requests fail for the 3 s until the handover. A single read error makes a coordinator not ready for a second or two, which is too short for a handover.

**Tests.** `LeaderDiskTest.leaderWhoseReadsFailLeaves` and `SecuredFailoverTest.leaderThatCannotWriteItsAuditLogIsNotReady` were expected failures. They now require the handover, a request that succeeds, and the recovery.
