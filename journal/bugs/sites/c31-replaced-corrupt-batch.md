# C31: reloading the date of a corrupt batch stopped exact answers

**Found by** the tester of the operator's tools.

**How it showed.** A counted batch was corrupt on both copies. After its date was reloaded with `replaceDates`, every query timed out and `backup` failed, until the emptied batch was expired.

**Cause.** The incremental update reads the baskets that leave the window. Without their payload it fell back to a recount only for an expired batch. The verification of a backup
made the same distinction.

**Fix.** Both also accept a batch whose revisions have removed all its baskets (`LogIndex.isEmptiedAt`). No attempt failed. The batch still counts as corrupt and is still repaired if possible,
because its receipt ids identify outdated receipts.

**Cost.** One recount of the window. A backup may lack that payload, and receipts of its date may get 503 until the batch is expired, as on the site itself.

**Tests.** `RecoveryTest.corruptBatchOfAReplacedDateCountsAsReclaimed` and `LogStoreTest.backupNeedsNoPayloadOfAReplacedDate`.
