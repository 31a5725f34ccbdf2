# O94: an unused date that equalled `--date` was refused

**Found by** the independent test of the clients. 0.3.0 refuses it too.

**How it showed.** `--date 2026-03-14` was refused beside a `created_at` of `2026-03-14 10:15:00`, or a `business_day` of `14.03.2026`.

**Cause.** `UnusedColumnCheck` compared the text of the cell with the ISO date. A second check refused such a column if its times differed within a basket.

**Fix.** The first check compares the dates that the cell can mean. As in the check by column names, an empty cell states no date, and a time before `--day-start` also equals the previous date.
Python has no stated date.

**Cost.** One lookup in a map for each cell of such a column.

**Tests.** `InputOptionsTest.unusedDateEqualsTheStatedDateInAnySpelling` and `unusedTimestampBeforeDayStartEqualsTheStatedDate`.

## Regression: receipts that reused an id were merged

**Found by** the independent test of this fix. No release has it.

**How it showed.** With `--date`, a file whose receipt numbers restart in the evening gave 300 baskets for 400 receipts, and exit status 0. An unused column had the timestamp of each line.

**Cause.** The fix also exempted such a column from the second check. `isKey` does not detect the restart if the time changes between the lines of a receipt.

**Fix.** That part is undone: a column of dates that differs within a basket id is refused again. The former advice, `--date-column`, also merges the receipts. So the message now
names `--basket-column` for one timestamp per receipt, and otherwise `--ignore-column`, with split files and `--separate-tables` if ids are reused.

**Cost.** A file with unique ids and a timestamp for each line needs `--ignore-column`, as in 0.3.0. So does a date that is empty in some rows of a basket.
`unusedDateEqualsTheStatedDateInAnySpelling` asserted the undone exemption, and now has its differing cells in two baskets.

**What remains.** A timestamp that is the date column does not separate receipts with one id and date, as in 0.3.0. They become one basket.

**Test.** `InputOptionsTest.statedDateRefusesTimestampsThatDifferWithinABasketId`, which also follows the advice.
