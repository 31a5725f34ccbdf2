# O123: real sales at 00:00 or at UTC midnight were refused

**Found by** the independent test of the fixes of loading. The fixes of [W101](w101-day-start-time-column.md), [W111](w111-time-zone-padded-dates.md)
and [W112](w112-options-for-unused-dates.md) caused it; 0.3.0 loads this input.

| How it showed | Cause | Fix |
|---|---|---|
| A job that sends each minute's receipts was refused at `18:00:00-06:00` in Chicago, and at `01:00:00+01:00` in Berlin with `--day-start`. The message said that the file had only 00:00. | UTC midnight at any offset was taken for possible padding | Only 00:00 as written or in the time zone is, unless `--midnight padding` is passed. The message names both. |
| The same job was refused at 00:00 with 1 to 3 receipts | The limit of 3 baskets was removed, and its three rows of `receipt-cases.txt` were changed | The limit and the rows are restored. W111's rows that had one basket now have 4. |
| One sale at 00:00:00 in an unused column refused a business day with `--date` and `--day-start` | That cell had only its padded date | Not fixed: see the failed attempt. The message names `--midnight time`. |

An unused column of UTC times with `--day-start` also threw and caught an exception for each row. `DateParser.applyTime` now returns the written date.

**Cost.** Up to 3 padded baskets (W101), and padded dates that are printed at another offset (W111), move without a refusal, as in 0.3.0.

**Failed attempt, undone.** d7174c86 let 00:00 in an unused column equal `--date` either as a time or as padding, and removed the test row that forbade it.
The independent test of the last fixes of loading showed that this loses data. With `--day-start` or a zone west of UTC, a column that is `D 00:00:00` in every row accepted
the previous day as `--date`: `--replace-dates` removed that day's baskets, and the later load with D counted the file twice. 0.3.0 refuses that command.
Such a cell is padding again, and the row is restored. The two rows of real sales that the attempt added are now expected to fail, and its row of Unix times passes `--midnight time`.

**What remains.** More than 3 real sales that are all, or nearly all, at 00:00 need `--midnight time` if an option moves them: local midnight with `--day-start`, or `00:00:00Z`
with a zone west of UTC. They have the bytes of a padded file, and a refusal is better than a wrong date.
Beside `--date`, one such sale in an unused column needs it too, even among other times. 0.3.0 loads that input if it has Unix times.

| Not chosen | Why |
|---|---|
| Accept them if a time column has the converted time | One minute of padded dates with a time column has those bytes too |
| Accept 00:00 as a time in an unused column that has any other time | One real time would let a whole day of padded dates pass |
| Apply the limits of `DayStartCheck` to unused columns | Not tried, for lack of time. It needs row counts for each column, but these checks cache cells and refuse at the first other date. |
| Take only a written 00:00 for padding | Parquet stores a date at local midnight in UTC, so `--day-start` would move whole files again |

**Tests.** The last section of `receipt-cases.txt`, in both readers; `InputOptionsTest.dateOptionsApplyToUnusedDates` and `dateOptionsApplyToUnusedNumbers`.
Expected to fail: `test_minute_with_four_sales_at_midnight_needs_no_option` and `InputOptionsTest.unusedMidnightBesideOtherTimesEqualsStatedDate`.
