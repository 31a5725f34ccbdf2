# O584 to O587: a site's backup was not exactly a committed, intact state

**Found by** the independent test of the operator's tools, and by the inventory of documented limits (L586).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| O584 | A former primary's backup had a write that the site never committed, and conflicted with all later history | The copy's tail was declared committed | The frames after the committed record are removed. That record is the latest that the node's files or any running node name. |
| O585 | `restore` accepted a flipped bit in an overwritten batch, and the site then refused erasures and that date's receipts | The check skipped the batches that no count needs | Both commands refuse it, unless `--accept-corrupt-overwritten-batches` is given |
| L586 | The backup of a stopped site's outdated node succeeded, with a warning | A warning stood in for a refusal | It needs `--accept-unconfirmed` |
| O587 | The printed restore left the spare running on a moved directory, and the site stayed down | Step 1 stopped only the copies | It stops all nodes, and the refusal of `restore-site` says to stop the node first |

An unconfirmed log without a readable file `committed` keeps its tail, because nothing else shows whether the last write was acknowledged. The log of a node that missed a `restore-site` could likewise be longer than the
site's, and is now refused; no test covers that case.

O585 has an option because a log whose two copies are both corrupt there could otherwise have no backup, and an only backup no use.

**Cost.** A backup with an uncommitted tail reads its segments once more.

**Tests.** `LogStoreTest.backupEndsAtTheCommittedRecord`, `BackupTest.backupOfAStoppedSiteNeedsItsOption`, and `LogStoreTest.corruptPayloadOfAReplacedDateIsRefusedUnlessAccepted`, which replaces a test that asserted O585.
They use the new parameters, so they were not run on the old code. `RestoreSimulationTest` follows the printed steps with kept and emptied spares.
