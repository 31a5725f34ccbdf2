# W127: a `date=` or `store=` directory was ignored unless the given path had it

**Found by** the independent test of the clients.

**How it showed.** `cd lake/date=2027-01-05 && ingest sales.csv` gave the receipts the day of arrival. So did `date=2027-01-05/.`, a link `latest`, and `date=2027-01-05/sales/part-00000.parquet`.
Inside `store=south`, `--site north` stored south's receipts at north. 0.3.0 has it.

**Cause.** `DataSet.parsePartition` walks the path as it is typed, up to the first name without `=`.

**Fix.** `UnassignedKeyCheck` also examines every `NAME=VALUE` directory of the absolute and the real path. It refuses a date other than `--date`, and another site than `--site`.
Python reads no paths.

**Rejected.** Making them columns would move existing jobs from the day of arrival to the date of the sales (L49).
Counting a date under any name at any height would refuse a job's own directory, such as `run_id=2027-01-05/out`.

**Cost.** Such jobs stop until they get an option, also if a directory such as `run_date=` above the file is not the date of the sales. Each file's real path is resolved.

**Limits.** Standard input has no path. If the year and month are such directories and the day is a column, only the file's first row is compared.

**Test.** `UnassignedKeyTest.spellingOfPathDoesNotHideDateOrSite`; its refusals failed before the fix.
