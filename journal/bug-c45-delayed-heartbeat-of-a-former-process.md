# C45: a copy's own delayed heartbeat withdrew it

**Found by** the independent test of the core. The fix of [W80](bug-w80-w81-concurrent-processes.md) caused it, so no release has it.

**How it showed.** An aggregator paused for 13 s while the replica restarted and the primary was killed. Queries then got `SITE_UNREACHABLE` beside a healthy replica.

**Cause.** The aggregator relayed a heartbeat of the replica's former process, which still replicated. The leader took that for a second pair, and withdrew the new process until it would replicate.
The earlier correction covered only the primary's heartbeat.

**Fix.** A process that its peer has reported as superseded withdraws no other, unless it has a commit that the other lacks. That holds for either copy.

**That was not enough.** Its independent test still showed the bug in 5 of 7 runs with 16 sites, because the primary's report can be in the same aggregator, or lost.
Of two processes with the same peer and commits, one now withdraws the other for good only if its heartbeats go on for 2 s. Until then the other is withdrawn only while that one is connected.

**Cost.** [W32](bug-w32-replaced-machine.md) also covers a new copy that is heard for under 4 s, without a new commit, while its peer is unheard.

**Tests.** `DelayedHeartbeatTest.replicaServesUnlessItsFormerProcessHasALaterCommit` and `replicaServesUnlessAnotherProcessKeepsReplicating`.
