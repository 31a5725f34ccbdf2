# C744, C745: a leader keeps leading with disk faults that its probe misses

**Found by** the independent test of open leads (C744), and a review of what C21 left open (C745), on 0.5.0. **Open.**

**How it showed.** All three coordinators stayed ready, and no election followed.

- C744: the leader's disk fails reads and takes writes. Each save waited for 68 s and got 503, because no follower could copy its attachment.
- C745: only the leader's `audit.log` cannot be written. Every query failed.

**Cause.** `DiskProbe` writes one file of its own and reads nothing. Neither `ValueFiles` nor `AuditLog` reports its errors to the check of the disk.

**Fix.** None was attempted. Any failed call should mark the disk until a call of the same kind succeeds.

**Tests**, expected to fail: `LeaderDiskTest.leaderWhoseReadsFailLeaves` and `SecuredFailoverTest.leaderThatCannotWriteItsAuditLogIsNotReady`. Both run in real time, so neither asserts who leads.
They wait until the faulty coordinators are ready, which a fix makes impossible.
