# W111: a time zone west of UTC moves dates that are padded with UTC midnight

**Found by** the independent test of [W101](bug-w101-day-start-time-column.md)'s fix. 0.3.0 has it too.

**How it showed.** With `--time-zone America/Chicago`, `ingest` and Python stored 300 baskets of `2026-03-10T00:00:00Z,20:00:00` under March 9, with or without `--day-start`.

**Cause.** `DateParser.applyTime`, and `_convert_time` in Python, convert the padding to 19:00 of the previous day. W101's checks run only with a day start,
and compare only the converted time with it.

**Not fixed.** No change was tried in code. W101's refusal does not extend directly:

| Option | Problem |
|---|---|
| Refuse more than 3 baskets at UTC midnight that the zone moves | That is 19:00 in Chicago, when shops are open. It refuses an hourly file whose real times are truncated to the hour. |
| Refuse a time column that contradicts the converted time | Both readers need a new comparison that allows for a column in UTC or local time, and for truncated times |

**Workaround.** Omit the time zone, which takes such dates as written. Expire what has been loaded with it.

**Test.** Expected to fail: `test_time_zone_refuses_padded_dates`.
