# W104: a single coordinator's old disk gave exact answers without an added site

**Found by** the independent test of the operator's procedures, as a gap in the fix of [L14](bug-l14-lost-coordinator-disks.md). 0.3.0 has it too.

**How it showed.** The coordinator's machine returned with a snapshot from before `add-site`, which held the bundle as well as the data directory. Exact answers had 10 of 35 baskets, and `status` only warned.
A snapshot from between `retire-site` and `add-site` did the same even with the current bundle, because its `SITE.retired` stayed.

**Cause.** A single coordinator left the members out of a mark's checksum, since it takes them from `cluster.json`. That assumed that the file is newer than the disk.

**Partly fixed.** Every mark has a checksum and the count of the members. A single coordinator, and any log that has started empty since the mark, refuse queries while their members differ from
the lost mark's and are no more, so that one is certainly missing. That also covers a machine that is rebuilt from an old bundle.

**Failed attempt.** Refusing at any difference also stops a single coordinator that only has additional sites, against P95. Ten seeds of `ClusterSimulationTest` and `MembershipFaultsTest` failed.

**Two gaps** from the independent test of this fix, which L14's fix had too:

| How it showed | Cause | Fix |
|---|---|---|
| After a second restore of the same snapshot, answers were exact again | The mark of the loss notice described the outdated state, and replaced the sites' evidence | While the state is outdated, each mark describes the lost one (`secondRestoreOfTheSameDiskIsRefusedToo`) |
| A site that 0.3.0 had added was omitted | An upgraded log had no mark until its next change | The first publication adds one (`ChangeWitnessesTest`). That answer can take 2 s longer. |

**Still open.** If more sites were retired than added since the disk's age, the old members look like a superset. Answers then omit the added site, with only the warning, if the retired sites still run or
`confirm-cut` accepts their absence. Listing the ids in the mark would decide it, but every heartbeat carries the mark.

**Cost.** A member that is removed from `cluster.json` without `retire-site` stops queries after an empty start, until `confirm-cut`. A heartbeat has 7 or 8 more bytes.

**Tests.** In `LostChangesTest`: `oldConfigurationWithoutAnAddedSiteStopsAnswersUntilItIsReplaced`. `currentConfigurationRepeatsALostAddition` and `emptyDiskAnswersWithASiteThatOnlyTheConfigurationHas` guard P95.
Expected to fail: `oldConfigurationStopsAnswersAfterMoreRetirementsThanAdditions`.
