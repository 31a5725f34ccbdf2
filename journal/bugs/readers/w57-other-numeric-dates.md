# W57: other names of numeric dates were ignored

**Found by** the independent test of the clients, in the fix of [W46](w46-numeric-date-partitions.md).

**How it showed.** Files below `event_date=20260301`, `date_key=`, `month=2026-03/day=01`, `year=26/...` or `sale_year=/sale_month=/sale_day=` got the day of their arrival, with status 0.

**Cause.** The check knew few names, and examined only the first column that matched one.

**Fix.** The command line and Python also check names that end in `year`, `month`, `day` or `date`, two-part dates and two-digit years, with up to 8 columns for each part.
Refusing every column with an 8-digit date was rejected, because customer and receipt numbers take such values. A numeric date under any other name is still an ordinary unused column.

**A regression,** found by the next independent test: a numeric `Weekday` counted as a day, and contradicted `--date`. It is now excluded, as is a group that shares a column with one
that equals `--date` (`InputOptionsTest.otherCalendarColumnsNeedNoOption`). A first version accepted the whole row, so an export date hid the dates of the sales (`columnWithTheStatedDateHidesNoOtherDate`).

**Cost.** Such input needs `--date-column`, also if the column is an expiry date.

**Tests.** `InputOptionsTest.numericDateWithoutRoleNeedsAnOption` and `test_numeric_date_without_role_needs_a_parameter`.
