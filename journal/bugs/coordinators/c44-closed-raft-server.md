# C44: a coordinator never rejoined after a pause of a minute

**Found by** the independent check of clients' requests under faults. The fix of [C14](c14-leader-disk.md) caused it, so no release has it.

**How it showed.** After a pause of 70 s, or a failed write of its Raft log, a coordinator stayed out of the group and reported ready. The next failure of another one stopped all queries.

**Cause.** Ratis closes its server then. The check for a stalled disk read the closed log, and threw each second before the check that restarts the server. Readiness ignored the failure.

**Fix.** The restart is checked first, and a failed server is not ready. The other periodic checks read no log.

**Cost.** None. **Test.** `LeaderDiskTest.coordinatorWhoseIdleServerHasClosedItselfRejoins`.
