# W104: a single coordinator's old disk gave exact answers without an added site

**Found by** the independent test of the operator's procedures, as a gap in the fix of [L14](../coordinators/l14-lost-coordinator-disks.md). 0.3.0 has it too.

**How it showed.** The coordinator's machine returned with a snapshot from before `add-site`, which held the bundle as well as the data directory. Exact answers had 10 of 35 baskets, and `status` only warned.
A snapshot from between `retire-site` and `add-site` did the same even with the current bundle, because its `SITE.retired` stayed.

**Cause.** A single coordinator left the members out of a mark's checksum, since it takes them from `cluster.json`. That assumed that the file is newer than the disk.

**First fix.** Every mark got a checksum and the count of the members. A single coordinator, and any log that has started empty since the mark, refuse queries while their members differ from
the lost mark's and are no more, so that one is certainly missing. That also covers a machine that is rebuilt from an old bundle.

**Failed attempt.** Refusing at any difference also stops a single coordinator that only has additional sites, against P95. Ten seeds of `ClusterSimulationTest` and `MembershipFaultsTest` failed.

**Two gaps** from the independent test of this fix, which L14's fix had too:

| How it showed | Cause | Fix |
|---|---|---|
| After a second restore of the same snapshot, answers were exact again | The mark of the loss notice described the outdated state, and replaced the sites' evidence | While the state is outdated, each mark describes the lost one (`secondRestoreOfTheSameDiskIsRefusedToo`) |
| A site that 0.3.0 had added was omitted | An upgraded log had no mark until its next change | The first publication adds one (`ChangeWitnessesTest`). Its first version caused [C51](../coordinators/c51-upgraded-queries-hang.md). |

**Second fix.** If more sites were retired than added since the disk's age, the old members looked like a superset, and answers omitted the added site. A fingerprint of 32 bytes now replaces the checksum:
8 values of the polynomial whose roots are the hashes of the ids. Dividing the leader's own polynomial by it decides inclusion for up to 7 additional sites, in a cluster of any size. With more, the leader refuses.

| Rejected | Why |
|---|---|
| All ids in the mark | Every heartbeat carries the mark, so the traffic would be quadratic in the sites |
| The last added ids | An empty start loses the order of the additions, and a bundle may list a site long before its addition |
| Refusing when a site that is no member echoes the last mark | The added site may be off |

**Cost.** A member that is removed from `cluster.json` without `retire-site` stops queries after an empty start, until `confirm-cut`. So do more than 7 additional sites after a proven loss, until they are retired or `confirm-cut` accepts them.
A heartbeat has 36 or 37 more bytes.

**Tests.** In `LostChangesTest`: `oldConfigurationWithoutAnAddedSiteStopsAnswersUntilItIsReplaced`. `currentConfigurationRepeatsALostAddition` and `emptyDiskAnswersWithASiteThatOnlyTheConfigurationHas` guard P95.
The second fix has `oldConfigurationStopsAnswersAfterMoreRetirementsThanAdditions` and `MemberFingerprintsTest`.
