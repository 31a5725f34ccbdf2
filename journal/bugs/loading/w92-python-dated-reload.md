# W92: a dated reload counted twice if either load used Python

**Found by** the independent test of the clients.

**How it showed.** 300 receipts were loaded without a date and then with yesterday's. Unless both loads used `ingest`, 600 counted. Beside an unrelated undated source, `ingest` refused, but advised expiring that source.

**Cause.** The fix of [W84](w84-reordered-part.md) was only in `ingest`, and saw only its batches. A lookup names no batch, so the refusal named every undated source of the date.

**Fix.** Both clients take another client's batch for possibly undated unless its id has its date, and ask the next 7 such dates. Python has the check in `arrivals.py`, also for `replace_dates`.
Receipts that their own date has, and a repeated batch id, are not refused. `ReceiptOwners` finds the batch by the lookup of overlaps; if that cannot tell, the refusal lists the candidates and names none in its command.

**Not chosen.** A flag in Python's batch ids: callers expire and repeat a batch by its id, and 0.3.0 stored no flag. Asking all later dates: a backfill beside tills would take one lookup for each pair of dates.

**Limit.** Another client's undated load is not found behind 7 other such dates, or while it runs concurrently. Nor is it if the shared receipts are at most half of both the input's date and its batch ([O108](o108-standing-orders-refused-backfill.md)).
The independent test of this fix found two more cases in which 300 receipts count as 600. 0.3.0 has both, and no fix has been tried.

- The undated load has its run date in its id, as with `batch_id=f"nightly.{today}"`. Both clients take `.DATE` for proof of a date column.
- After an undated `ingest`, the reload has `--date` and `--batch-id`. [W103](w103-replacement-with-batch-id.md) added that check only for `--replace-dates`.

**Cost.** Python lists the batches of later dates once for each site and call. Before such dates, each date of the input takes up to 8 more lookups.
The same test measured a backfill of 60 dates with 200 receipts each, before 8 days that each had 500 dated batches of 20 receipts from tills.
On a shared machine it took 11.8 s in `ingest` and 12.0 s in Python, against 1.4 s in both at e77b1234: each input date asks the same 7 dates, in 420 sequential lookups. `.DATE` in the tills' batch ids avoids them.

**Tests.** `ArrivalDateTest.datedReloadOfAnUndatedBatchOfAnotherClientIsRefused`, `refusalDoesNotAdviseExpiringAnUnrelatedSource`, and Python's `test_dated_reload_of_undated_receipts_is_refused`.
Expected to fail: `ArrivalDateTest.undatedBatchOfAnotherClientIsFoundAfterManyUncertainDates`, `undatedBatchWithTheRunDateInItsIdIsCompared`, `datedReloadWithABatchIdIsComparedWithOtherDates`, `OutdatedListingTest.everyConcurrentUndatedCopyIsRecognized`, and Python's `test_undated_load_with_the_run_date_in_its_id_is_compared`.
For an overlap of half of both sides: `ArrivalDateTest.reloadOfHalfOfAnUndatedBatchOfAnotherClientIsRefused` and Python's `test_reload_of_half_of_an_undated_batch_is_refused`.
Standing orders give the same replies, so refusing that overlap would bring back O108.
