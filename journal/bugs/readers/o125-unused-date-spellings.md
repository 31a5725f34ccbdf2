# O125: three spellings of `--date` in an unused column are refused

**Found by** the independent test of the fixes of loading. The fix of [W112](w112-options-for-unused-dates.md) caused it. It is open.

| With `--date 2026-03-04` | Cause |
|---|---|
| `26.03.04` | A date with dots starts with the day, as in a date column |
| `03.04.2026`, even with `--date-format MM.dd.yyyy` | The same, and the pattern applies only to the date column |
| `2026-03-05 02:00:00:123` with `--day-start 04:00` | The time is not parsed, so the written date is compared |

The refusal names `--date-column none`, which loads the file under `--date`.

**Not chosen.** Accepting every order of a date with dots would undo a case of W112, a wrong date. A pattern without a time would keep `--day-start` from a column with times.

**Test.** Expected to fail: `InputOptionsTest.unusedDateInAnotherSpellingEqualsStatedDate`.
