# W86: a former coordinator disk answered from an outdated catalog

**Found by** the independent test of the fix of [L14](bug-l14-lost-coordinator-disks.md).

**How it showed.** The single coordinator moved to an empty directory by backup and restore, the catalog changed, and the former disk returned. Exact answers had the old categories, and `status` only warned.

**Cause.** A lost change refused queries only if it was made in a log with the same time of creation. The exemption was meant for a log that started empty after the change.

**Fix.** A mark has the time of its change instead of the log's creation. Only a log that was created after that time is exempt.
Comparing the two times of creation would not do: the newer log is the outdated one if it returns after a change in the older log.

**Cost.** Two cases now refuse queries until the changes are repeated or `confirm-cut` accepts them: a disk with a catalog or groups that returns after a run with an empty directory,
and an empty directory on a host whose clock is behind the last change. Between two logs the comparison relies on their hosts' clocks: a change that is dated before the other log's creation only gets the warning.

**Test.** `LostChangesTest.formerDiskStopsAnswersAfterAChangeInAnotherLog`.
