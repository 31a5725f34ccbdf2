# W101: `--day-start` misdated a table with separate date and time columns

**Found by** the independent test of the clients. 0.3.0 has it too.

**How it showed.** With `--day-start 04:00`, the row `2026-03-29,02:00:00` stayed on March 29, and `2026-04-28 00:00:00,20:00:00` moved to April 27. Both loads exited with 0.

**Cause.** The option sees only the date cell, and took a midnight that pads a date for the time of the sale. Whole spreadsheet serials and the result of
`pandas.to_datetime` have that midnight too.

**Fix.** `DayStartCheck`, and `check_day_start` in Python, refuse the option for a date column that has no time other than 00:00, if the time in an unused column
would give a row another date, or if more than 3 baskets would move. No accepted input changes its date, so an unchanged command counts nothing again after the upgrade.
The message says to expire what the option has loaded.

| Not chosen | Why |
|---|---|
| Read the time from the other column | The date may already be the business date, which would then move twice. It also changes the dates of loaded files. |
| Leave 00:00 on its date | A real sale at midnight would get the wrong date, and count again |
| Refuse every column without another time | It refuses a file whose only sale is at 00:00, and plain dates in a directory with one option for all files |

**The first fix left** up to 3 padded baskets, and padded dates in a table that also has other times. Both moved in silence.

**Second fix.** A refusal needs a way out for real sales, so `--midnight time|padding` (Python: `midnight`) states what 00:00 means. Without it, a table is refused if the options
move more than 3 baskets at 00:00, with more than 4 times the rows of the most frequent other second.
That ratio accepts times truncated to the hour or minute, whose other values are about as frequent. It is a judgment, not a measured bound.
[W111](w111-time-zone-padded-dates.md) shares the check.

That fix at first also refused 1 to 3 baskets without another time, and changed three rows of `receipt-cases.txt` to match. That refused real sales ([O123](o123-sales-at-midnight-refused.md)), so the limit and the rows are restored.

| Not chosen | Why |
|---|---|
| Refuse every 00:00 that moves | A shop that is open at midnight would be refused on many nights |
| Refuse a site and date that has only 00:00 | That is also the last minute or hour of a shop that closes at midnight |

**Cost.** A table of more than 3 real sales, all at exactly 00:00, needs `--midnight time`. So does one with many orders that a job stamps 00:00:00.
A map of at most 86,400 counters for each table.

**What remains, and cannot be detected.** `2026-03-14 00:00` beside `2026-03-14 12:00` has the same bytes whether it is padding or a sale at midnight. The second reading is the documented use of
`--day-start`, so no rule gives both files their right date. Padded rows below the limits above move, unless `--midnight padding` is passed.

**Tests.** The `--day-start` rows of `receipt-cases.txt`, `InputOptionsTest.dayStartRefusesDatesThatArePaddedWithMidnightInUtc` and `test_dates_converted_to_timestamps_are_refused`.
`dayStartAcceptsDirectoryWithPlainDatesAndMidnightFile` guards against false refusals. The mixed case of `test_few_or_mixed_padded_dates_are_refused` failed before the second fix.
Expected to fail: its case of 3 baskets, and `test_padded_date_among_times_is_refused`.
