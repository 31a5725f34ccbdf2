# W93: a correction of every receipt hid an undated load

**Found by** the independent test of the clients.

**How it showed.** An undated file was loaded with the wrong item column, and corrected with `--replace`. With yesterday's date, it then gave 600 baskets for 300.

**Cause.** Only the first batch has the undated flag. The correction emptied it, and `OverlapCheck` skipped empty batches.

**Fix.** An emptied batch still marks its date for the lookup by id, also one of an earlier release. The refusal names the source that has the receipts now.

**Not chosen.** Flagging the correction: that misses one with `--date`, and an undated repeat of a dated year would flag all its dates.

**Cost.** The date is looked up as it was before the correction.

**Tests.** `ArrivalDateTest.datedReloadOfACorrectedUndatedLoadIsRefused` and `datedReloadOfACorrectedLoadOfAnEarlierReleaseIsRefused`.
