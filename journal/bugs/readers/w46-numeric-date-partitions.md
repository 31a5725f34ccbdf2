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
| The same for one day's directory | Refused | Refused; at first **counted again** |
| One day's directory with `--date` | Refused; at first **counted again** | Refused; at first **counted again** |

The message therefore says to expire the source first. `year=/month=` without a day states no date, and is not refused.

One day shares no hash with a batch that spans several days: 400 baskets became 600 and 800. Both fixes use that such a batch has the day of its arrival,
which is not before the date of its baskets.

| Input | Fix |
|---|---|
| With ids | The receipts are looked up on the later dates of an earlier release, as [W7](../loading/w7-upgrade-counts-again.md) describes |
| Without ids | The reader reports date directories, and `SourceResolver.checkLaterArrivals` refuses new baskets beside an earlier release's batch of a later date |

Refusing beside any earlier batch, as W37 does, would stop a nightly job that passed `--date` to 0.3.0 too.

**Cost.** A command that loaded such input without its date needs an option. Other tables pay nothing for each row.
A late file without ids below such directories needs `--additional` while an earlier release has a later date.

**Tests.** In `InputOptionsTest`: `numericDateWithoutRoleNeedsAnOption`, `readsDateFromThreePartitions`, `dateWithoutRoleMayEqualTheStatedDate`.
In `IngestCommandTest`: `dayOfADirectoryThatAnEarlierReleaseLoadedWithoutDatesIsRefused`, `dayOfReceiptsThatAnEarlierReleaseLoadedWithoutDatesIsRefused`,
`nextDayOfADirectoryIsAcceptedAfterUpgrade`. In Python: `test_numeric_date_without_role_needs_a_parameter`.
