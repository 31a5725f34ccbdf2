# W610 to W615: parsers dropped the text that they did not understand

**Found by** the independent tests of the readers and of the libraries; the rows marked * by the audit for this fix.

| Id | Input | 0.5.0 read | Cause | Now |
|---|---|---|---|---|
| W610 | `'-1,200`, `- 1,000`, `012,500` | A decimal comma for the whole column | The sign was found by one rule and removed by another | Ambiguous, like `1,200` |
| | `12,-`; `1€50`*, `2 6`*, `-1-2`*, `(2`* | -12; 150, 26, -12, -2 | Every sign, space and symbol was removed, wherever it was | Refused |
| | `-$2.50`* in a price column without quantities | A sale | Only bare numbers counted as negative | Refused as a possible return |
| W611 | `PM 9:05`, `1 days 01:00`* in a time column | 09:05, 01:00 | Any text before the hour was a "placeholder date" | Only a date or `0 days` is |
| | `2026-03-02P3:30`*, `2026-03-02+02:00`* | 03:30, 02:00 | The character before the hour was never read | It is a space, `T`, a comma or `_` |
| | `2026-03-01T23:00Z`* beside a time column | 1 March | The date's own time was dropped | Refused, unless it is local or midnight |
| | `05:30.0`*, or `hh` without `a`* in `--date-format` | No time | `java.time` leaves such fields unresolved | Refused |
| | `'Z'`* in `--date-format` | Local time | A literal | Refused with `--time-column` |
| | `GMT+02:00` | Local time | `ZoneId.of` returns a region, which was taken for an abbreviation | Converted |
| W612 | `26.03.02`, `26-Mar-02`* | 2002 | The day-first convention had no exception; `--date-order ymd` did not reach month names | Refused if the year may be first |
| | `14/03/2569`, `14/03/69`*, or 1404* by `--date-format` | Those years | Only a lower limit, and none for a pattern | Refused if dates are used |
| W613 | `--where 'Date>=D'`; `--value-column 'Paid %'`* beside `Paid` | `Date=D`; a refusal, or in `--where` the first match | Names were compared by letters and digits | An exact name wins, and no symbol is dropped |
| | `Status!='void'`, `Status!==void`, `Status!=vo*`* | No row skipped | The value had no grammar | Refused; double quotes make it text |
| W614 | `Voided!=1` with `1.0`; with `01`*, `True`* | No row skipped | Text comparison | `1.0` matches; another notation is refused |
| W615 | `1,kettle,1,250.00,` | The amount 1 | Empty extra cells were always accepted | Refused if another row is narrower |

**Fix.** `NumberText` is the one grammar of quantities and amounts. `RowCondition` parses its values, and `ConditionCheck` refuses another notation of one. `DayFirstCheck`,
`RowWidthCheck` and `TableLayout.findNamedColumns` have the other rules. [The decision](../../decisions/whole-cell-grammars.md) has the alternatives.
Python already took only plain numbers and ISO 8601. It gained the year's range, a strict time of day, and `conditions.py`.

**Cost.** A stray separator at the end of some rows is refused, unless the last column has the items. A Parquet or CSV date of 2100 or later is refused.
An old single-day file such as `25.03.24` needs `--date-order dmy`. The reading time is in the decision.

**What remains.** The year 2082 of the Nepali calendar is accepted. If every row has one unquoted separator and an empty last column, the file equals one with a separator after each row.
A value of `!=` that is merely misspelled skips nothing, like a status that does not occur that day.

**Tests.** `cell-cases.txt`, in `InputOptionsTest.readsOrRefusesTable` and `test_cell_cases.py`. The rows were written with the fix. Of the 79 that then expected a refusal,
`mine` of 0.5.0 read 65 with status 0, and refused the other 14, mostly for another reason. Python's rows were not run on 0.5.0.
