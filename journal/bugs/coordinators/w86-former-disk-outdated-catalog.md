# W86: a former coordinator disk answered from an outdated catalog

**Found by** the independent test of the fix of [L14](l14-lost-coordinator-disks.md).

**How it showed.** The single coordinator moved to an empty directory by backup and restore, the catalog changed, and the former disk returned. Exact answers had the old categories, and `status` only warned.

**Cause.** A lost change refused queries only if it was made in a log with the same time of creation. The exemption was meant for a log that started empty after the change.

**Fix.** A mark has the time of its change instead of the log's creation. Only a log that was created after that time is exempt.
Comparing the two times of creation would not do: the newer log is the outdated one if it returns after a change in the older log.

**Cost.** Two cases now refuse queries until the changes are repeated or `confirm-cut` accepts them: a disk with a catalog or groups that returns after a run with an empty directory,
and an empty directory on a host whose clock is behind the last change.

**Skewed clocks (W95).** The developer of that fix suspected, and a simulation then showed, that a change on a host whose clock was two hours behind predated the former log's creation. That disk answered with only the warning.

The exemption now also needs the stored flag `new_log`. A log has it from its creation until the former disks are fenced and either all sites are certain or it has a catalog or a site group. A log that has never got that far
has answered no query about all sites and none from a document, and equals one that has just started empty. Naming the earlier logs in each mark was rejected: a log without a change leaves no mark to name.

This adds one refusal. After an empty start, a node that returns once the log is in use, with a later mark than every other node had, stops queries until that change is repeated or `confirm-cut` accepts its loss.

**Tests.** `LostChangesTest.formerDiskStopsAnswersAfterAChangeInAnotherLog` and `formerDiskStopsAnswersAfterAChangeThatIsDatedBeforeItsCreation`.
