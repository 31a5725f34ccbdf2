# O92: a leader with a full disk ended watches with a permanent error

**Found by** the independent check of clients' requests under faults. The fix of [C14](c14-leader-disk.md) exposed it.

**How it showed.** Each watch of a site group ended with `INVALID_ARGUMENT`, "there are no site groups", after which clients do not resume.

**Cause.** The state is empty while the Raft server is stopped, and a watch read it before the end of the leadership reached it.

**Fix.** `RaftStateLog` keeps the documents of a server that it stops, for every reader. A first version kept those that were last read, which can lack a change. The state itself stays empty, because the deletion of unused attachments relies on that.

**Cost.** None. **Test.** `LeaderDiskTest.leaderThatLeavesKeepsItsDocumentsForRunningRequests`.
