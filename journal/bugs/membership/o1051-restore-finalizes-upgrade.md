# O1051: a restore of all disks finalized an upgrade

**Found by** the independent test of the upgrade.

**How it showed.** During an upgrade from 0.5.0, the coordinators and the only site lost their disks, and were restored from backups of 0.5.0. Every node then had `cluster-version-6`, so 0.5.0 refused to start, although nobody had run `finalize-upgrade`.

**Cause.** No node had a mark, so the coordinator stored first settings, as in a new cluster, with the highest version that the sites ran. A restored site did report its backup's version, which nothing read.

**Fix.** If any site reports the settings of a backup, the first cluster version is the highest of those backups. A backup from before 0.5.0 states none.

**Cost.** A new cluster that is filled from backups of 0.5.0 needs `finalize-upgrade`, which `status` says.

**Test.** `InitialSettingsTest.restoredSitesFinalizeNoUpgrade`.
