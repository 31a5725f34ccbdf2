# W112: the date options were ignored when an unused column was compared with `--date`

**Found by** a reading of [O94](o94-equal-unused-date.md)'s fix, as two leads. Tests reproduced both.

**How it showed.** With `--date 2026-03-04` and no date column, these cells of an unused column were accepted, so their baskets got March 4:

| Cells | Options | They state |
|---|---|---|
| `2026-03-04 02:00:00`, `20260304020000`, `46085.1` | `--day-start 04:00` | March 3 |
| `2026-03-04T02:00:00Z`, `1772589600` | `--time-zone America/Chicago` | March 3 |
| `03/04/2026` | `--date-order dmy` | April 3 |
| `03.04.2026` | | April 3, as in a date column |
| `03/04/2026` and `04/03/2026` | | Two dates in either order |

**Cause.** Each cell only had to have `--date` among all its readings. `--day-start` added the previous date without removing the written one, and the zone and the order were not used.

**Fix.** Each such column has a `DateParser` with the command's options. A cell that equals `--date` in only one order fixes the order of its column.
`3/5/2026 2:00 AM` and `2026-03-05T02:00:00Z` with those options, which were refused, now equal March 4. Python has no stated date.

**No bug.** A column with only `03/04/2026` equals both `--date 2026-03-04` and `--date 2026-04-03`. No byte shows the order, and nothing contradicts the user.
Likewise, without `--time-zone` a time in UTC is compared as written, and a Unix time in any zone.

**Cost.** The cells of such a column are parsed like those of a date column; not timed. A column that joins the business date and the time of day needs `--date-column none`, or no `--day-start`.
00:00 is taken for padding unless `--midnight time` is passed, so a sale at exactly midnight after `--date` is refused without it ([O123](o123-sales-at-midnight-refused.md)).

**Tests.** `InputOptionsTest.dateOptionsApplyToUnusedDates` and `dateOptionsApplyToUnusedNumbers`.
