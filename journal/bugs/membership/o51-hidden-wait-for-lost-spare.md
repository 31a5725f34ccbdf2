# O51: a restored site waited for its lost spare, and no message said so

**Found by** the tester of the operator's tools.

**How it showed.** A site at epoch 2 was restored from a backup after a reboot of the coordinator, and its spare's machine was lost. `replace-node` and `restore-site` said that both copies
"must be running at epoch 2", although they ran, and `status` advised to restore the uplink.

**Cause.** The wait is deliberate: the copies have forgotten their epochs, so only the spare can deny a later one. Until then the coordinator sends no assignment, and the copies report
epoch 0. The check of their epoch failed before the check that names the spare.

**Fix.** That check names the silent spare and the remedy, for every command that uses it. A copy that awaits its epoch names the nodes that do not answer. No attempt failed.

**Cost.** None: the same commands are refused as before.

**Test.** `SpareRecoveryTest.restoredSiteNamesTheLostSpareThatItWaitsFor`.
