# Partition directories gave no date to files without columns

**Found by** the independent test of 0.3.0.

**How it showed.** `ingest sales` with `sales/date=2026-03-01/part-0.jsonl`, whose lines are arrays, exited with 0. The baskets had the day of
their arrival, so a query of 2026-03-01 counted 0 of 120, and the window expired them late.

**Cause.** Only `TableReader` appended the partition columns, and only files with a header reached it.

| Where else | State |
|---|---|
| FIMI text, basket CSV and JSON arrays | Fixed by one path |
| `store=` directories, `--where`, `--date-column dt`, and the refusals of unused columns | The same |
| A directory in which only some files have a date | Refused, as for tables |
| `year=2026/month=03/day=01` | See bug-w46-numeric-date-partitions.md |
| The Python client | It reads no directories |

**Fix.** A file without columns is a table with one list column (`BasketReader.BasketLines`). An option that names only partition columns no longer
makes the detection look for a header. The basket and quantity roles are off, because `cart=open` would otherwise join all lines into one basket.

**Not chosen.** Refusing such directories: the manual promises the column. Setting the date on each chunk: the order of day and month is known only
after the last file, and consumers need each site and date to be contiguous.

**Cost.** With a site or date partition, `ingest` and a scoped `mine` sort the baskets like a table. `mine` without a scope only checks the partition.
The change moves baskets to other dates, so `ingest` must recognize a directory that an earlier release loaded; bug-w10-stricter-grammar.md has that check.

**Test.** `InputOptionsTest.partitionsAddColumnsToFileWithoutColumns`.
