# O25: a nightly dated file was refused after the upgrade

**Found** by the independent test of loading, in the changes for 0.4.0. 0.3.0 loaded `export.jsonl`, with a date column and no ids, each night. This release refused the next night, and first advised expiring the source, which
would have deleted the earlier nights.

**Cause.** The ids of 0.2.0 and 0.3.0 do not show whether a batch had a date, and [W7](w7-upgrade-counts-again.md) assumed that none had.

**Fix.** Both releases recognize the same date columns as this one. They ignored only a `date=` directory above a file without columns, so the rule now applies to exactly
[that input](w37-partition-after-upgrade.md), and to the batches whose id shows that 0.1.0 read no date. The message now gives `--additional` first, and offers
the expiry only to a user who still has all files of the source.

**Cost.** None.

**Test.** `IngestCommandTest.nightlyFileWithADateColumnIsAcceptedAfterUpgrade`.
