# W110: a Parquet duration named `timestamp` became the date column

**Found by** the test of the fix of [O90](o90-parquet-duration.md).

**How it showed.** `ingest` asked for `--time-zone`, and with it loaded a duration of 1.5 s under the date 2017-07-14.

**Cause.** The date column is chosen by its name, and only unused columns were compared with the Arrow schema.

**Fix.** `ParquetTable` refuses a date column that is a duration, and names `--date-column`.

**Not chosen.** Ignoring the column: the input would silently get its day of arrival.

**Cost.** Such a file needs that option, also for `mine`. Durations since 1970 must be converted to timestamps. Without the Arrow schema, a duration is still a plain integer.

**Test.** `test_parquet_duration_is_refused_as_the_date_column`.
