# W111: a time zone west of UTC moved dates that are padded with UTC midnight

**Found by** the independent test of [W101](w101-day-start-time-column.md)'s fix. 0.3.0 has it too.

**How it showed.** With `--time-zone America/Chicago`, `ingest` and Python stored 300 baskets of `2026-03-10T00:00:00Z,20:00:00` under March 9, with or without `--day-start`.

**Cause.** `DateParser.applyTime`, and `_convert_time` in Python, converted the padding to 19:00 of the previous day. W101's checks ran only with a day start,
and compared only the converted time with it.

**Fix.** `DayStartCheck`, and `check_padded_dates` in Python, also run with a time zone, and compare the resulting date with the one that 00:00 pads. The limits are those of W101.
An hourly file of real sales at 19:00 in Chicago has the same bytes, so the refusal names `--midnight time` and `--midnight padding`. No input that is accepted without that option changes its date.

The first attempt knew only 00:00 as written or in the zone. A run over respelled files showed that the same instants at another offset (`2026-03-13T20:00:00-04:00`), as a database
prints them, still moved. Refusing midnight in UTC at any offset refused real sales at 18:00 in Chicago ([O123](o123-sales-at-midnight-refused.md)), so it now counts only with `--midnight padding`.

| Not chosen | Why |
|---|---|
| Never convert UTC midnight | It misdates real sales, and loaded ones would count again |
| Compare with a time column | Most such files have none, and it may be in UTC or local time |

**Upgrade.** On clusters that 0.2.0 and 0.3.0 had loaded with 300 padded and 300 hourly baskets, the hourly file and `--midnight time` inserted nothing. The padded file was refused without the option,
and with `padding` as an earlier release's load. Python, tried on the 0.3.0 cluster, did the same: it looks under the previous date, as for [W94](../loading/w94-python-day-start.md). `ingest` of 0.1.0 has no `--time-zone`.

**Cost.** A table of more than 3 real sales, all at `00:00:00Z`, needs `--midnight time`, also in `mine`. In Python, `padding` with a time zone has the lookups and the false refusals of W94.

**What remains.** Up to 3 padded baskets, and a few among real times, are W101. Without `--midnight padding` and a time zone, `2026-03-13T20:00:00-04:00` is a real time: no byte tells it from one.
A file that `ingest` loads with `--midnight time` and then with `padding` has two dates, and counts twice.

**Tests.** The last section of `receipt-cases.txt`, in both readers; `test_time_zone_refuses_padded_dates`; `test_padded_dates.py`.
Expected to fail: `test_padded_dates_at_another_offset_are_refused`.
