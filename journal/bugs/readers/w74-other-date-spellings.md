# W74: Unix times and serials in unused columns were ignored

**Found by** the independent test of the clients, in the fix of [W57](w57-other-numeric-dates.md).

**How it showed.** With `"event_date":1772323200000`, as pandas writes it, 90 receipts got the day of their arrival, with status 0. So did `46082`, `20260301.0`,
`SALE_DT`, `2026,March,1`, a `dt` whose first cell was empty, and `year,month,day` beside an `export_day` that equalled `--date`.

**Cause.** `NumericDateCheck` had its own, smaller set of spellings, left text dates to a check of the first row, and excused a group that shared any column with the stated date.

**Fix.** It asks `DateParser.listDates` in every row, and Python asks `states_date`. Only a shared day column excuses a group.
Columns such as `event_time` and `created_at` had the same fault. There a serial does not count, because `43015` is also 04:30:15.

**Wrong guess.** A first pattern for flags such as `is_sunday` exempted `issue_day` by the letters `issu`, which the flag has too.

**Cost.** Such input needs `--date-column`. A numeric date under any other name is still an ordinary unused column.

**Tests.** The last cases of receipt-cases.txt, in Java and Python, and `InputOptionsTest.onlyAPossibleDateOfSaleContradictsTheStatedDate`.

## Regression of the fix

**Found by** the independent test of the readers. Receipts with `OPER_DAY=20260301` got the day of their arrival in both clients.

**Cause.** The exemptions for `sales_per_day`, `sales_to_date` and `Stadt` were matched after the separators were removed, and so also covered `auto_date` and `STA_DT`.

**Fix.** They are matched on the words of the name, and excuse only serials, Unix times and the day of a month.

**Cost.** `salesperday` without separators is refused if it holds a number such as 46082.

**Tests.** The cases from `OPER_DAY` on in receipt-cases.txt.
