# W508: a backup of a spare lacked the settings

**Found by** the independent test of operator tools.

**How it showed.** Every disk was lost, and a site was restored from a backup of its spare. The cluster started with the window of `cluster.json`, 10 days instead of 90, and expired half of the baskets.

**Cause.** Only a serving copy stored the coordinators' mark, which holds the settings. A node with an old disk must not take the leader's mark, because that would replace the site's last one unchecked.

**Fix.** A spare keeps the mark of the copy that it follows in a file of its own, and a backup takes the node's later mark. A restored log with a backup's settings also counts as [a late site](l501-outdated-settings.md), so the first settings include them even if that site starts last. No test covers that order.

**Rejected.** Storing it as the node's own mark, which I landed first. The independent test of the fixes showed that a spare which was off during a restore of the coordinators then echoed a mark that they took for a lost change, and all queries stopped.
Writing the leader's mark to `coordinator-change.backup`: a restored directory uses that name for a mark of another history, so a backup could not tell which file is current.

**Cost.** About 60 bytes in each reply to a spare. A spare that follows a copy of 0.5.0 still gets no mark.

**Test.** `ConfirmedSettingsTest.spareStoresTheSettingsForItsBackup` failed on 0.5.0's code. `LogStoreTest.backupHasTheLaterMarkOfAFormerCopy` was not run there.
