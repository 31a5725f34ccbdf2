# S704 to S706: files that `erase` misses

**Found by** the independent tests of the operator's tools and of loading, and by the review of their leads.

| Id | How it showed | Cause | State | Test |
|---|---|---|---|---|
| S704 | A node that was off during `erase` became ready with the items in `archive-*.log` | Only the confirmation looks for archives, at the nodes that answer | Open | `ErasureTest.knownBugReturningNodeWithAnArchiveIsNotReady` |
| S705 | A spare that was paused during `erase` was ready at once, and kept the items for about 4 s | It takes itself for the voting spare, and knows only the erasures in its own log | Open | `ErasureTest.knownBugResumedSpareIsNotReadyWithTheItems` |
| S706 | `sites/.partial-*` of a killed `restore` kept the items | Only the next partial directory beside it deleted it | Fixed | `EraseCommandTest.itemsLeaveAnswersFilesAndLaterBackups` |

**Fix of S706.** A site process deletes abandoned partial directories when it opens a log. One whose command still runs holds a lock, and stays. *Cost:* one listing for each site at a start.

**Why S704 is open.** No fix was tried. An archive may be the only copy of an abandoned history, so a sweep must not delete it. Refusing readiness beside any archive would also stop nodes whose archive is younger than the erasure;
the archive does not record which erasures it has applied.

**Why S705 is open.** No fix was tried. Readiness would need a lease from the primary that ends before `erase` gives up on the node.

The tests of the fixed bugs were seen to fail without their fixes.
