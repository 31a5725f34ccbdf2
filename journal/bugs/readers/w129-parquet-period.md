# W129: `ingest` ignored an unused column of pandas periods

**Found by** the independent test of the clients, as a lead. A test reproduced it.

**How it showed.** Python refused a frame with the daily periods `sold`, but the reader of `ingest` accepted its Parquet file without dates.

**Cause.** Parquet stores a period as a plain integer, such as 20823 for 2027-01-05. Its type is only in the Arrow schema.

**Fix.** Periods of days, hours, minutes and seconds become dates in unused columns, so the usual check refuses them. They also work as the date column,
where seconds remain Unix times. Basket ids and items keep the integers that earlier releases stored.
[W135](w135-advice-counted-twice.md) refuses two uses of such a date column, and [W134](w134-unrecognized-keys.md) has the remaining cases.

**Cost.** Such a file needs `--date-column`.

**Limits.** Periods of business days, which pandas has deprecated, and of fractions of a second remain integers.

**Test.** `test_period_states_a_date`, which failed before the fix.
