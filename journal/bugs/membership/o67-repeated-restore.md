# O67: a slow `restore-site` ran twice

**Found by** `MembershipCommandsTest` on a loaded machine, after the fix of [L14](../coordinators/l14-lost-coordinator-disks.md) had made changes slower.

**How it showed.** One command logged two restores, and printed the second, which discarded sequence 0.

**Cause.** The handler never read the request's body. After 200 ms, the check for a disconnect took it for a pipelined request and closed the connection, so the client repeated the request.

**Fix.** Every membership handler consumes the body before it starts the change, and refuses one above 1 MiB with 413. That costs nothing.
The first fix read only 1 MiB, after the start; the independent test of the fix noticed that.

**Tests.** `MembershipCommandsTest.slowChangeWithAnUnusedBodyGetsItsReply` and `oversizedUnusedBodyIsRefusedBeforeTheChange`.
