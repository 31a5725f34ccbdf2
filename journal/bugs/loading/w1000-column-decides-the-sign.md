# W1000, O904, O1001: checks that asked a cell what only its column shows

**Found by** the author of [W880's fix](w880-currency-before-the-sign.md) (W1000), and the independent tests of the feed and of the readers' fixes (O904, O1001).

## W1000, O904: `Q-5` counted as a sale, and `FR-01` was refused

**Cause.** One pattern with a list of currencies told a negative price from a code. `R-5` is both, so each entry of the list refused a code, and each omission counted a return.

**Fix.** The list is gone. In a column of prices or quantities, any text may precede a sign. A column whose name goes on after the number and its unit, such as `Price Zone` or `Cost Center`, may have codes.
There a signed cell is a number only if no letter precedes the sign, or beside a plain amount or an unsigned cell with the same letters. Java and Python have the same rule.

**Rejected:** to decide by the other cells alone. A file with one return has none, and two exports with one header would be read differently.

The first version listed the last words of names with codes instead. Its independent test got 14 of 14 other such names refused, such as `Cost Account` (O1006), and `-5.00 EUR` in `Price List` counted as a sale.

**Cost.** A code such as `A-2` in a column that is just called `Price` is now refused. **Limit.** A file whose only cells in a column such as `Price GTQ` are like `Q-5` equals one with codes.

The second independent test loaded `EUR -5.00` in `Price EUR` as a sale (W1027). A name that ends in `Due` or one of 18 currencies now names a number; any other currency has the limit above.
It also got `CC-100` beside `CC200` refused (O1028). That is open, because the pair has the form of `Q-5` beside `Q5`; `--ignore-column` loads the file.

## O1001: tables with one reading were refused

| Input | Why it has one reading | Still refused |
|---|---|---|
| `--where 'Item!=Fish and Chips'` beside `Chips` | A cell has the whole value | Without such a cell it equals `Status!=void and open` |
| `--where Item!=20110314` beside `40616`, the serial of that date | Items, ids and sites are no dates. In another column, a cell with the whole value shows the notation. | In a column named like a date, or without such a cell |
| The row `Sum` with an amount, and `--null-value Sum` | It is a total like `Total` | Any other null value with an amount |
| Till 0 whose rows are interleaved | Tills are numbered from 0 | The receipt number 0 |
| `--time-column Date,Time` whose times have the next day's date | The basket gets the date of `Date` in both readings | A time with an offset, or before the day start |

**Tests.** Rows of `cell-cases.txt`, `InputOptionsTest.cellWithTheWholeValueShowsThatItIsNoConjunction` and `FeedFilesTest.codeThatStartsLikeACurrencyIsNoReturn`. Each kind failed in Java before the fix; Python was not run on the earlier code.
