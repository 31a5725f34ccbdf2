# W4: undated receipts counted again on a later day

**Found** by the independent test of 0.3.0. A file with ids and no dates got one late receipt in its middle, and gave 301 baskets for 151 on the next day.

**Cause.** The day of arrival is part of a receipt's identity. The command recognized only whole unchanged batches of earlier days, by their hashes.

| Option (only the last was built) | Outcome |
|---|---|
| Refuse undated receipts beside any others | Stops the overlapping loads that the manual promises |
| An index of ids over the whole window | 240 MB for 7.5M receipts ([receipt identity](../../decisions/receipt-identity.md)) |
| Download the stored hashes | The hash of a small basket reveals it |
| **A lookup that reads the window's batches one at a time** | No index and no format change |

**Fix.** A receipt that the site has on any date is sent under that date. An id with *other* items on another day is refused, even with `--replace`: it is either a correction or a till that
starts at 1 each day, and a wrong guess loses a basket or counts one twice. `--date` decides.

| Other places | State |
|---|---|
| A corrected or returned receipt of an earlier day | Its older version is found as `outdated`, and skipped by the site |
| Two loads around midnight | The [condition on inserts](w20-concurrent-loads.md) |
| HTTP, Java's `insertBatch` and `--batch-id` without a date | Unchanged: the API documents that such a batch has the day of its arrival |

**Cost.** An undated input is sent twice, and each 50,000 receipts read the site's batches with ids once. A nightly undated file that reuses its numbers now needs `--date`.

**Tests.** `IngestCommandTest.undatedReceiptsAreRecognizedOnALaterDay`, and the [model test](../../decisions/loading-model-test.md), which restarts the cluster in another time zone.
