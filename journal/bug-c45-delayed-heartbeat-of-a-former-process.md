# C45: a copy's own delayed heartbeat withdrew it

**Found by** the independent test of the core. The fix of [W80](bug-w80-w81-concurrent-processes.md) caused it, so no release has it.

**How it showed.** An aggregator paused for 13 s while the replica restarted and the primary was killed. Queries then got `SITE_UNREACHABLE` beside a healthy replica.

**Cause.** The aggregator relayed a heartbeat of the replica's former process, which still replicated. The leader took that for a second pair, and withdrew the new process until it would replicate.
The earlier correction covered only the primary's heartbeat.

**Fix.** A process that its peer has reported as superseded withdraws no other, unless it has a commit that the other lacks. That holds for either copy.

**Cost.** None. **Test.** `DelayedHeartbeatTest.replicaServesUnlessItsFormerProcessHasALaterCommit`.
