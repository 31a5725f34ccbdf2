# W94: Python's `day_start` moved dates without a time to the previous day

**Found by** the independent test of the clients. 0.3.0 has it too.

**How it showed.** `ingest --day-start 04:00` stored `2026-03-14` under March 14, and `insert_receipts(day_start=time(4))` under March 13. Loaded by both, 300
receipts counted as 600. A test of the unfixed code also showed that `replace_dates=True` deleted March 13.

**Cause.** Python gave a cell without a time 00:00, and compared that with `day_start`. The same value made the check for lines around midnight refuse a frame that `ingest` reads.

**Fix.** A parsed cell says whether it has a time, and only a time is compared. Dates that are padded with 00:00 are [W101](../readers/w101-day-start-time-column.md).

That changes the date of receipts that 0.3.0 stored. So with `day_start`, Python looks up receipts without a time under the previous date before it writes to their site,
also with `replace_dates` or `additional`. It refuses in two cases:

- Most of the ids found there have equal items, and those are most of the receipts of either date. Receipts that are stored unchanged under their own date are left out, so a repeat passes.
- With `replace`, the previous date has every id, and their own date has none. A correction has other items, so the first rule misses it.

| Not chosen | Why |
|---|---|
| Refuse `day_start` for dates without a time | `ingest` has always read them correctly, and one option may serve a directory of mixed files |
| Refuse every id that the previous date has | It refuses each night at a site whose numbers restart |
| Compare only batches of an earlier release, as `ingest` does | Python's batch ids do not show their release |

**Cost.** One or two more lookups for each site and date of such a frame; not timed. At a site whose numbers restart, both rules can refuse new receipts: a day whose
receipts mostly equal the previous day's, or one with `replace` and no more receipts. The message says to omit `day_start`, which does not affect those rows.

**What remains.** Stored data is not repaired. It is not recognized if it is loaded again by `ingest`, without `day_start`, or with mostly other items outside the second rule.
The changelog has the repair as an upgrade step.

**Tests.** `test_day_start.py`, and the `--day-start` rows of `receipt-cases.txt`, which both readers run. On a cluster that the real 0.3.0 had loaded, plain reloads,
`replace` and `replace_dates` were refused, and the next night and the repair were accepted.

## Regression: one standing order refused a nightly load

**Found by** the independent test of this fix. No release has it.

**How it showed.** Each night's frame had 300 unique receipts and one standing order with a constant id. The second night was refused, with the advice to expire batches.

**Cause.** The first rule ignored the ids without a match, so 1 of 301 sufficed.

**Fix.** The equal receipts must also be more than half of the frame's receipts of that date, or of the baskets stored under the previous date.
The frame's share alone would accept a whole day of which 0.3.0 had stored the first hours, and count those twice.

**Cost.** One listing of batches if the equal receipts are at most half of the frame's. Receipts that are stored a day early are no longer recognized if they are at most half of both sides.
Standing orders that are most of either date are still refused.

**Tests.** `test_standing_order_is_accepted_on_consecutive_dates`. `test_part_of_the_receipts_stored_one_day_early_is_refused` guards the remaining refusal.

Expected to fail: `test_half_of_the_receipts_stored_one_day_early_is_refused`, and for a reload by `ingest`, `ArrivalDateTest.receiptsThatPythonStoredOneDayEarlyAreRefused`. No fix was tried.
Standing orders give the same replies as the first. For the second, no batch id shows Python's release or `day_start`, so `ingest` would have to compare every nightly load with the day before.
