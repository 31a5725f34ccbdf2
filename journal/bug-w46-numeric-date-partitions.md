# Files below `year=/month=/day=` got the day of their arrival

**Found by** the independent test of loading, once. Reproduced with 0.3.0 and in the readers of both the command line and Python.

**How it showed.** `ingest sales` with `sales/year=2026/month=03/day=01/a.dat` exited with 0, and the baskets had no date. A query of that date missed them.

**Cause.** `UnusedColumnCheck` takes only a value with two separators for a date. The same mistake hid `dt=20260301`, and the columns `Year,Month,Day` of
a table or a frame, which is how pandas reads such a directory.

**Fix.** `NumericDateCheck` and Python's `check_no_numeric_dates` refuse an undated table if columns with such names form a valid date.
`--date-column year,month,day` reads the date from three directories, and `--date-column none` reads as 0.3.0 did. An equal `--date` needs no option, also
for `dt=2026-01-18`, which this round's fix of W9 had begun to refuse.

**Not chosen.** Reading the date without an option: a nightly command would give loaded receipts another date, and count them again.

**Wrong guess.** The first message advised loading each day's directory with `--date`. After 0.3.0 had loaded the parent, that counted 120 baskets again:
`SourceResolver` suspects the batches of an earlier release only if directories, and not `--date`, give the date.

## Upgrade

Directories of two days were loaded with the real 0.3.0, and again after the upgrade.

| Second load | Baskets without ids | Receipts with ids |
|---|---|---|
| No option | Refused | Refused |
| `--date-column none` | Already present | Already present |
| `--date-column year,month,day` | Refused | Refused |
| The same for one day's directory | Refused | **Counted again**: a receipt with another date is another receipt |

The message therefore says to expire the source first. `year=/month=` without a day states no date, and is not refused.

The case that counts again is open: `IngestCommandTest.dayOfADirectoryThatAnEarlierReleaseLoadedWithoutDatesIsRefused` is expected to fail.

**Cost.** A command that loaded such input without its date needs an option. Other tables pay nothing for each row.

**Tests.** In `InputOptionsTest`: `numericDateWithoutRoleNeedsAnOption`, `readsDateFromThreePartitions`, `dateWithoutRoleMayEqualTheStatedDate`.
In Python: `test_numeric_date_without_role_needs_a_parameter`.
