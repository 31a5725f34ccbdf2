# O123: real sales at 00:00 or at UTC midnight were refused

**Found by** the independent test of the fixes of loading. The fixes of [W101](bug-w101-day-start-time-column.md), [W111](bug-w111-time-zone-padded-dates.md)
and [W112](bug-w112-options-for-unused-dates.md) caused it; 0.3.0 loads this input.

| How it showed | Cause | Fix |
|---|---|---|
| A job that sends each minute's receipts was refused at `18:00:00-06:00` in Chicago, and at `01:00:00+01:00` in Berlin with `--day-start`. The message said that the file had only 00:00. | UTC midnight at any offset was taken for possible padding | Only 00:00 as written or in the time zone is, unless `--midnight padding` is passed. The message names both. |
| The same job was refused at 00:00 with 1 to 3 receipts | The limit of 3 baskets was removed, and its three rows of `receipt-cases.txt` were changed | The limit and the rows are restored. W111's rows that had one basket now have 4. |
| One sale at 00:00:00 in an unused column refused a business day with `--date` and `--day-start` | That cell had only its padded date | Without `--midnight`, either reading may equal `--date` |

An unused column of UTC times with `--day-start` also threw and caught an exception for each row. `DateParser.applyTime` now returns the written date.

**Cost.** Up to 3 padded baskets (W101), and padded dates that are printed at another offset (W111), move without a refusal, as in 0.3.0.
With `--day-start` or a zone west of UTC, an unused column of padded dates also accepts the previous day as `--date`, unless `--midnight padding` is passed.

**What remains.** More than 3 real sales that are all, or nearly all, at 00:00 need `--midnight time` if an option moves them: local midnight with `--day-start`, or `00:00:00Z`
with a zone west of UTC. They have the bytes of a padded file, and a refusal is better than a wrong date.

| Not chosen | Why |
|---|---|
| Accept them if a time column has the converted time | One minute of padded dates with a time column has those bytes too |
| Take only a written 00:00 for padding | Parquet stores a date at local midnight in UTC, so `--day-start` would move whole files again |

**Tests.** The last section of `receipt-cases.txt`, in both readers; `InputOptionsTest.dateOptionsApplyToUnusedDates` and `dateOptionsApplyToUnusedNumbers`.
Expected to fail: `test_minute_with_four_sales_at_midnight_needs_no_option`.
