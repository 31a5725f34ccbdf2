# W147, W148: two loads that counted twice without a false statement

## W147: an adopted file under a new source

**Cause.** A `--source` implied that the input is new. That holds if the user has chosen the names of the date's other inputs. An earlier release chose them itself, so
its user need not know the stored name. Release 0.1.0 stored no ids, so a file with ids was affected too.

| Option | Verdict |
|---|---|
| Refuse an input that equals an adopted batch or source | It compares contents across keys, and misses a file that was loaded in one batch with others |
| Refuse every new source on an adopted date | A late file could be added only by replacing the date |
| Beside an earlier release's baskets without ids, `--source` does not imply `--additional` | Chosen. It needs only the origin of the date's batches. |

The stored name still skips the file. A file that this release has loaded still counts again under another `--source`, as the manual says.

## W148: `--date-column`, and then `--time-column`

**Cause.** The site stored the day rule, but not whether a load had applied it. A sale at 02:00 with a day start of 04:00 got two dates, and so two keys. A time zone had the
same effect on times in UTC.

| Option | Verdict |
|---|---|
| The reader reports whether the file has times that the rule would move | An unused `Time` column would refuse a file whose columns are all named |
| One kind of column for the whole site | After a change, a loaded export would pass with the new option and count twice |
| Each batch stores the option, and the other option is refused on adjacent dates | Chosen. It depends on the options alone, and ends with the batches that it protects. |

`--date` and a till state the business date, so they conflict with neither option. A detected column with times is read only if the rule cannot move it, and then stores that rule.
An overwrite ignores the dates that it replaces.

**Limits.** The check covers a move by one date. A move by two needs a difference between offsets that, with the day start, exceeds 24 hours. Two different exports with
different options need `--change-day-rule` in each load.

**Tests.** `LoadContractTest`, `DayRulesTest`, and `LoadingModelTest`, whose commands now include the option that dates them.
