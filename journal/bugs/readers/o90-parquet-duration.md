# O90: a Parquet duration was refused as a date

**Found by** the independent test of the readers. The fix of [W74](w74-other-date-spellings.md) caused it, and no release has it.

**How it showed.** An unused `scan_time` of 1.5 s in nanoseconds was refused as the date 2017-07-14.

**Cause.** Parquet has no type for durations. Arrow writes a plain integer, and states the type only in the metadata `ARROW:schema`.

**Fix.** `ParquetTable` reads that schema, and `NumericDateCheck` skips its durations. All other checks see the same integers as before. A malformed schema is ignored.

**Not chosen.** The metadata `pandas` is JSON, but files that pandas did not write lack it. Exempting all integers would bring W74 back.

**Cost.** The libraries arrow-format and flatbuffers-java, 232 KB together. Without that metadata, nothing tells a duration from a Unix time, so it needs `--ignore-column`.

**Tests.** `test_parquet_duration_is_no_date` and `test_parquet_integer_is_a_date_unless_the_schema_states_a_duration`.
