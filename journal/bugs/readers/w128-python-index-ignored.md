# W128: Python ignored dates and sites in a frame's index

**Found by** the independent test of the clients.

**How it showed.** `insert_receipts(pd.concat({date: night, ...}))` merged 300 receipts into 100 under the day of arrival.
`insert_baskets` stored a one-hot frame that was indexed by store, date and receipt at one site and date. 0.3.0 has both.

**Cause.** `read_receipts` kept only named levels, and `insert_baskets` never read the index.

**Fix.** An unnamed level passes the checks of unused columns under its Parquet name, which the parameters accept too.
`insert_baskets` compares the index of a frame or series with `site` and `date`, by the rules of [W126](w126-date-in-basket-column.md).

**Rejected.** Adding the levels as columns before the rows are selected would keep empty rows and repeated headers.
An innermost level of numbers is skipped, and no level is checked for quantities, because row numbers have zeros and repeat after `explode`.

**Cost.** Such calls stop until they get a parameter. `insert_baskets` has no `day_start` or `time_zone`, so an index with times beyond `date` must be dropped.

**Limits.** Dates such as `20250601` in an unnamed level are not recognized, as in `ingest`. The keys of a mapping or of `groupby` are lost if the caller passes only the values.

**Tests.** `test_unnamed_level_*` and `test_index_of_baskets_must_agree_with_site_and_date` in `test_unassigned_keys.py`, which failed before the fix.

**Related.** `replace_catalog` silently dropped the columns `Name` and `Category`, because it compared names exactly. It now finds them as `catalog` does.
A column that is a level stays one. `test_catalog_columns.py` shows it.
