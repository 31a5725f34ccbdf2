# O94: an unused date that equalled `--date` was refused

**Found by** the independent test of the clients. 0.3.0 refuses it too.

**How it showed.** `--date 2026-03-14` was refused beside a `created_at` of `2026-03-14 10:15:00`, or a `business_day` of `14.03.2026`.

**Cause.** `UnusedColumnCheck` compared the text of the cell with the ISO date. A second check refused such a column if its times differed within a basket.

**Fix.** Both compare the dates that the cell can mean. As in the check by column names, an empty cell states no date, and a time before `--day-start` also equals the previous date.
Python has no stated date.

**Cost.** One lookup in a map for each cell of such a column.

**Tests.** `InputOptionsTest.unusedDateEqualsTheStatedDateInAnySpelling` and `unusedTimestampBeforeDayStartEqualsTheStatedDate`.
