# W33: an upgrade undid the `restore-site` of an earlier release

**Found by** the independent test of the operator's tools.

**How it showed.** Under 0.1.0 a site was restored from an older backup, while a replaced node kept its longer log. After the upgrade the copies fetched the discarded
records from that node, and an exact answer counted them. If the site had accepted a write since the restore, it stopped.

**Cause.** Since 0.3.0 the copies fetch a spare's longer log unless the assignment's `accepted_loss_epoch` abandons it. Earlier releases did not set that field.

**Fix.** Their membership log has the restore, or the declared loss of a copy, with its epoch. Each application of a membership change raises the field to that epoch, so
snapshots, the Raft log and a site that is added again all get it, and nothing stored is rewritten. The nodes take it as a changed assignment of the same epoch.

**Not covered.** A single coordinator that has lost its disk since has lost that line too.

**Cost.** The copies of such a site reconcile once more. **Test.** `EarlierRestoreTest`.

**Since 0.5.0** the sites upgrade first, and know only the `accepted_loss_epoch` that 0.3.0 or 0.4.0 has sent them: `EarlierReleasesTest.logThatARestoreGaveUpIsNotFetched`.
A direct upgrade from an earlier release is a [limit](l185-upgrade-accepts-a-loss.md#limit-a-restore-under-010-or-020).
