# O721, O722: an alert and a command that reported nothing

**Found by** the independent test of the operator's tools.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| O721 | `FeedStale` did not fire for a site that kept receiving old dates | No metric had the dates | `bordermine_feed_stale` exports the verdict of `status`, and the alert reads it | `ClusterMetricsTest` |
| O722 | `replace-node --with SPARE` succeeded after a failover, and the dead node stayed listed | A replacement that was already listed counted as done | The command goes on as without `--with` | `RemovedSpareTest.deadCopyIsRemovedIfItsSuccessorIsNamed` |

**Cost.** One more series for each site.

The test of O722 was seen to fail without its fix. That of O721 calls the new function, so it was not.
