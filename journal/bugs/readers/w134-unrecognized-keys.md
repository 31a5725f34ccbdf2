# W134: dates and sites in a basket column or index are not always recognized

**Found by** the fixes of [W126](w126-date-in-basket-column.md), [W128](w128-python-index-ignored.md) and [W129](w129-parquet-period.md), as their limits,
and the periods by the independent test of the fixes of the readers. It is open.

| Input | Effect | Cause |
|---|---|---|
| `20250601` in a basket column with an unknown name, or in an unnamed index level | The day of the load, or `--date` | An id can have the same digits |
| Sites in a basket column with an unknown name | All at `--site` | A till can have the same values |
| Parquet with pandas periods in a basket column such as `Day` | The day of the load, or `--date`; Python refuses the frame | `ingest` checks the integers of the id |
| The same beside a date column, loaded by `ingest` and by Python | It counts twice | The id has `20819` in one, and `2027-01-01` in the other |

**No fix was attempted.** More guesses from values would refuse valid ids, and another text for periods would make loaded receipts count again.

**Test.** Expected to fail: `test_date_or_site_under_an_unknown_name_is_refused`, for the first two rows.
