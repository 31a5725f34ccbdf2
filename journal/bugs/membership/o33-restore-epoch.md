# O33: `restore-site` succeeded, and the site stayed stopped

**Found by** the independent test of the sites' logs, in this release's witness in shared memory.

**How it showed.** A site at epoch 2 lost its disks together with the coordinator's, without a reboot, and was restored. Only the third `restore-site` started it.

**Cause.** A node gives up a witnessed record when a later epoch accepts a loss. The witness still had epoch 2, but every disk had restarted at 0, and each command added 1.

**Fix.** A copy that does not serve reports the highest epoch of the records that it waits for, its own and the spares' (`required_epoch`). `restore-site` starts the epoch after
the highest one. The declaration of a lost copy stays as it is: it does not accept the loss of the survivor's own records.

**Cost.** None. **Test.** `SpareRecoveryTest.oneRestoreSufficesAfterAllDisksLostTheEpoch`.
