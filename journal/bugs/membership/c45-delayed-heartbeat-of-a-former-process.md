# C45: a copy's own delayed heartbeat withdrew it

**Found by** the independent test of the core. The fix of [W80](w80-w81-concurrent-processes.md) caused it, so no release has it.

**How it showed.** An aggregator paused for 13 s while the replica restarted and the primary was killed. Queries then got `SITE_UNREACHABLE` beside a healthy replica.

**Cause.** The aggregator relayed a heartbeat of the replica's former process, which still replicated. The leader took that for a second pair, and withdrew the new process until it would replicate.
The earlier correction covered only the primary's heartbeat.

**Fix.** A process that its peer has reported as superseded withdraws no other, unless it has a commit that the other lacks. That holds for either copy.

**Still open.** Its independent test showed the bug in 5 of 7 runs with 16 sites. By reading, the primary's report can be in the same aggregator, or lost.

**Undone attempt** (fbdb9782). Of two processes with the same peer and commits, one withdrew the other for good only if its heartbeats went on for 2 s, since a backlog arrives at once. The script passed 6 of 6 runs.
But the next independent test let the leader hear a new machine for only 0.3 s, and the former one then gave an exact answer with 10 of 20 baskets. The leader receives the same heartbeats in both cases, so it keeps the refusal.

**Tests.** `DelayedHeartbeatTest.replicaServesUnlessItsFormerProcessHasALaterCommit`. `knownBugReplicaServesAfterTheHeartbeatOfAnUnreportedFormerProcess` is expected to fail.
