# W135: the advice of three refusals counted receipts twice

**Found by** the independent test of the fixes of the readers.

| How it showed | Cause | Fix |
|---|---|---|
| 0.3.0 had merged 300 receipts of `pd.concat({date: night})` into 100. The advised `date_column` then gave 400. | The refusal of [W128](w128-python-index-ignored.md) did not mention the expiry | It does, like the other refusals |
| `--basket-column Date,Receipt --date-column Date` inserted loaded receipts again, if `Date` had pandas periods | [W129](w129-parquet-period.md) converted the one cell that the date and the id use | That combination is refused, as in 0.3.0 |
| Periods of seconds at 18:30 got the next date with `--time-zone Asia/Tokyo`, but not in Python. 0.3.0 has it. | `ingest` reads them as Unix times | A zone other than UTC is refused |

**Rejected.** Reading periods of seconds as local times would silently move the reloads of existing jobs to other dates.

**Cost.** Such a job stops until it passes `--time-zone UTC`.

**Limits.** The first fix is only advice: merged receipts have other items, so a load that skips the expiry is not recognized (L49, W92).

**Tests.** `test_unnamed_level_of_dates_is_refused`, `test_period_is_not_both_date_and_basket_column` and `test_time_zone_does_not_move_periods_of_seconds`, which failed before the fix.
