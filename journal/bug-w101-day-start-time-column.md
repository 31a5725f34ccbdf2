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

**Cost.** A table of more than 3 real sales, all at exactly 00:00, is refused. It needs `--date-column none --date`, or its neighbours in one table.

**What remains.** Without a time column, up to 3 padded baskets equal real sales at midnight, and move. So do padded dates in a table that also has other times,
which includes the files of a directory that have one header.

**Tests.** The `--day-start` rows of `receipt-cases.txt`, `InputOptionsTest.dayStartRefusesDatesThatArePaddedWithMidnightInUtc` and `test_dates_converted_to_timestamps_are_refused`.
`dayStartAcceptsDirectoryWithPlainDatesAndMidnightFile` guards against false refusals. Expected to fail: `test_few_or_mixed_padded_dates_are_refused`.
