# A cell matches one grammar as a whole

**Problem.** The readers of 0.5.0 made a cell fit: they removed spaces, signs and symbols from a number, text before an hour, and symbols from a column's name. Each removal had been
added for one spelling, and accepted many more. An independent test found nine wrong readings with status 0, and an audit of every removal found [more](../bugs/readers/w610-whole-cells.md).

**Chosen.** A parser matches all characters of a cell, or refuses it as written. A check that only decides whether to refuse may stay broad, as `CellValues.mayBeNegative` does.

| Question | Options | Chosen, and why |
|---|---|---|
| `12,-` | Read 12; refuse | Refuse: `12.-` is also a trailing minus after an empty fraction |
| `'-20`, `$ -` | Refuse; read | Read: each has one meaning, and 0.5.0 read the first correctly |
| `--where X=1` and another notation | Compare as numbers; as text; refuse | A zero fraction matches, because pandas adds it. `07`, `1.10` and `True` are refused: codes such as 1.1 and 1.10 differ, so either comparison is wrong for some file. |
| A value that looks like an expression | Refuse if no cell matches; refuse by its syntax | Syntax: a day without voids has no match either |
| `26.03.02` | Always day first; always ask; ask if the year may be first | The last. Always asking refuses every German export with a short year. |
| The highest year | 2059; the current year; 2099 | 2099, and 2059 with two digits. 2059 alone would catch the Nepali 2082, but users and tests write 2099 for "far ahead". |

**The order of a short date.** With several dates, the wrong order spreads days over years, so the day-first reading must not be the wider one. With one date, it must be the later
of the readings that are not in the future. A current day-first export therefore always passes, and a current year-first one never does. This is the only use of the clock: it can cause
a refusal, and never selects a date. What passes wrongly is a year-first file of one day whose day, read as a year, is later than its year and not in the future, such as `24.03.25`.
It has the bytes of an ordinary file of 24 March 2025. The files of most other days are refused, so its owner already passes `--date-order`.

## Speed

The reading time that `mine` prints, as the median of five alternating runs on four shared cores at a load average near 100, with the checks of [W616 to W622](../bugs/readers/w616-checks-that-only-warned.md).
Single runs differ by up to 30%.

| Input | 0.5.0 | Now |
|---|---|---|
| The transactions of complete_journey | 4.53 s | 4.66 s |
| Its first 1.08M rows with amounts, a condition, a tag and `--time-column` | 5.06 s | 5.25 s |
| 500,000 of those rows in Python's `read_receipts`, two runs | 4.6 and 4.8 s | 4.7 and 5.1 s |
