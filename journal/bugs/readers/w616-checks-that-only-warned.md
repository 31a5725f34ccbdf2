# W616 to W622: a check only warned, or another option switched it off

**Found by** the independent test of the readers, and the inventory of documented limits; the rows marked * by the audit for this fix.

| Id | How it showed | Cause | Now |
|---|---|---|---|
| W616 | With `--null-value Subtotal`, `Total` was in every basket | Any null value disabled all marker checks, and the option took one | It is repeatable; only `''` states that the others are names |
| | With `--footer-rows 1`, a second footer* was a basket | Any number disabled the footer checks | Only `--footer-rows 0` does; the advice adds up |
| W617 | Beside named basket and item columns, two tills' receipts merged and voided rows counted | A warning | Refused until the column has a role or `--ignore-column` |
| | Returns* counted there, by a price, the value column or `Units` | Naming the columns lifted those checks too | Refused at the first such row |
| | `--where Till=1,2`* merged both tills | Any condition on a column lifted its check | Only a single value does, for a till or a number |
| | Every basket had one row* | A warning | Refused from 10 baskets on, if a customer column could be the id |
| W618 | One Boolean column gave the tags `true` and `True`; `NULL` and `Loyal` beside `loyal` were values | No check of tag values | Booleans are stored in lower case; the others are refused |
| W619 | A discount without an item, or with the quantity 0, was missing from `basketValue` | A basket stores only its items' amounts | Refused, with the condition that skips such rows |
| W620 | Rows with the id `0` formed one basket | Listed as a limit | `ZeroIdCheck`: refused if only they are scattered, or the other ids start far above |
| W621 | A ledger's deliveries were mined | Only a majority of returns was refused | `SalesSignCheck`: over a quarter, and at least two |
| W622 | One id at 09:00 and 18:00 was one basket | Times were only checked around midnight | Refused above `--max-basket-hours`, by default 3 |

Python has the same rules, in `columns.py`, `receipt_checks.py`, `tags.py` and `values.py`. It had no check of till and status columns.

**The warnings that stay.** `Tea` beside `tea`, and items that a catalog lacks, predict no wrong count: both results follow the documented definition, and no option would change them.

## Wrong guesses

- Refusing every former warning by the header refused a web shop's ordinary export three times: for a quantity that is always positive, a date of orders whose ids are unique, and
  a second status that `--where` had already decided. Beside named columns, those three are now refused by their cells, at the first row that would change a count.
- "Only the id 0 is scattered" refused shuffled tables of two or three baskets in `ReaderFuzzTest`. It now needs two other baskets in ascending order, or eight in any.
- "Every basket has one row" at the warning's 6 baskets refused a generated hourly export in `headerDecidesWhetherOtherColumnIsRefused`. Without a column that could be the id, it predicts nothing, and is gone.
- A query for `member=True` first listed both spellings and was refused, because one is unknown. `TagRules` now accepts a Boolean if one of its listed spellings is stored.

## What no reader can tell

Each pair has equal bytes, so a rule that refuses one refuses the other, which is ordinary.

| Misread | Equal to |
|---|---|
| Placeholder rows `0` at the top of ids 1, 2, 3, or in a shuffled table | The first receipt of a table that numbers from 0 |
| A ledger in which at most a quarter of the documents are sales | A till's export with that many returns |
| An id that is used twice within three hours, or without a time in the date column | One long receipt |

A time in a separate column without a role is not read, so it shows no reuse until `--time-column Date,Time` names it.

**Cost.** Jobs with such columns need one more option. A negative line in a value column, such as a coupon, needs `--quantity-column none` also beside named columns and in Python.
A restaurant needs `--max-basket-hours`. Tags that 0.5.0 stored as `True` differ from those of a new load. While a coordinator of 0.5.0 leads, `--tag member=True` is refused
unless both spellings are stored. `mine` keeps 12 to 32 bytes for each basket and checked date column.

**Tests.** The second half of `cell-cases.txt`, in both readers; `ReceiptGrouperTest.idThatIsUsedTwiceIsRefusedAtAnyBufferSize`, `MineCommandTest.booleanTagHasOneValue`,
`InputOptionsTest.dateBesideNamedColumnsIsRefusedIfItDividesABasket` and `namedColumnsLiftOnlyTheCheckOfUnknownNames`, which replaces `otherColumnNeverRefusesNamedColumns`.
