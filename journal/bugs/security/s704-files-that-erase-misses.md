# S704 to S706: files that `erase` misses

**Found by** the independent tests of the operator's tools and of loading, and by the review of their leads.

| Id | How it showed | Cause | State | Test |
|---|---|---|---|---|
| S704 | A node that was off during `erase` became ready with the items in `archive-*.log` | Only the confirmation looks for archives, at the nodes that answer | Fixed | `ErasureReadinessTest.returningNodeWithAnArchiveIsNotReadyUntilThatIsRemoved`, `logThatIsArchivedAfterAnErasureIsReadyOnlyIfItHadThatErasure` |
| S705 | A spare that was paused during `erase` was ready at once, and kept the items for about 4 s | It takes itself for the voting spare, and knows only the erasures in its own log | Fixed | `ErasureReadinessTest.absentNodeIsNotReadyWithTheItems` |
| S706 | `sites/.partial-*` of a killed `restore` kept the items | Only the next partial directory beside it deleted it | Fixed | `EraseCommandTest.itemsLeaveAnswersFilesAndLaterBackups` |

**Fix of S706.** A site process deletes abandoned partial directories when it opens a log. One whose command still runs holds a lock, and stays. *Cost:* one listing for each site at a start.

**Fix of S704.** A node sweeps its log before it archives it, and stores which erasures that applied. It is not ready beside an archive that lacks one of the current log's, and says which files to remove.
An archive may be the only copy of an abandoned history, so the node deletes none. Rewriting it was not tried: its batches have other sequences than those that the erasure names, and it may be corrupt.
Comparing only sequences would be wrong, because two histories reuse them. *Cost:* that node needs an operator, as `erase` does for a running one. An archive of an earlier release counts as lacking every erasure.

**Fix of S705.** A paused or isolated primary or replica had the same fault. A node is now ready only within a lease of 8 s, and `erase` waits that long for a node that does not answer.

| Node | Its lease starts |
|---|---|
| Primary | When it sent a request that the replica has answered |
| Replica | When it sent the reply that the primary's last request follows |
| A copy without a voting spare | At each tick, since no pair can form without it |
| Spare | When it sent a request whose reply has brought it up to date. It ends with the lease of the copy that replied. |

The time of a message's arrival proves nothing: after a pause, old messages wait in the socket. The first attempt renewed the copies' leases with a read confirmation at each tick. It worked, but added four messages a tick to each copy,
which the heartbeats of the replication make needless.

*Cost.* `erase` takes at least 8 s while a node is off. A spare that lags or reaches no copy for 8 s is not ready, nor is a copy that loses both other voters; neither refuses a request for that.
*Limit.* The lease uses the monotonic clock, which may not count the suspension of a whole machine. A node that `replace-node` has declared lost is not covered.

The tests of the fixed bugs were seen to fail without their fixes.
