# O380: a spare was ready in an epoch that the pair was leaving

**Found by** a seeded simulation of the documented upgrade, written to explain one write pause of 9.9 s. That pause probably had [another cause](../../decisions/rolling-upgrades.md#long-pauses).

**How it showed.** With restarts of 8 to 12 s, 36 of 500 seeds had a write pause of 8.4 to 12.2 s. Each seed restarts six nodes, each within 0.1 s after all three are ready. The earlier test started every node again at once.

**Cause.** The pair drops a member that has been absent for 10 s, and only a tick, every 0.5 s, ended an absence. A node that returned just before that timeout was admitted between two ticks, and at the
next one it was storing the epoch, which counts as absent. So the primary began to drop it, while it voted in the former epoch and answered `/health/ready` with 200. If a copy was stopped during that change,
no two voters remained, and the site waited for the copy's restart. No write was lost.

**Fix.** Storing an epoch ends the absence of its spare. Ending it at every message was rejected: a disk that alternates between failed and healthy would never be dropped.
After a survey the pair is ready before its spare is, so the procedure now waits for all nodes of the site.

**Test.** `RollingRestartTest`. In 2,000 seeds the longest pause is 0.31 s, with writes every 0.1 s.
