# Layouts of real exports that were misread

**Found by** the independent test of 0.4.0. Its eight cases for L66, W139 to W141 and O127 all failed with 0.4.0, and all hold now.

| Id | Cause | Fix |
|---|---|---|
| L66 | An item without a positive sum was skipped, so a stock ledger gave only its returns | `--sales-sign`. It is required if more baskets have only negative sums than have a positive one. |
| W139 | `--where` tested rows, but shop systems state an order's status only in its first row | Refused if one basket has an empty cell and a value with the opposite result. `--fill-down` or `--where-row` decides. |
| W140 | The grammar of attached quantities applied only to files without columns | Tables are checked too, and `--item-quantity` reads both positions |
| W141 | Only a few markers such as `NULL` were missing ids, and only in digits-only columns was a word noticed | More markers, any bracketed word, and a word whose length no id with digits has, in every format |
| W142 | INT96 has no zone flag, and the library returns an instant | The Arrow schema decides. Without one, parquet-mr's files are in UTC, and others are refused as a time column. |
| W146 | The Parquet library ends its rows normally when it is interrupted | The rows are compared with the footer. The test changes the footer, because no trigger interrupts a reader. |
| O127 | A header of unknown names was taken for a basket, and a deletion flag for a key | A word above a column of codes is reported as a header. [The schema decides](../../decisions/schema-decides-reading.md) the rest. |
| O130 | Zstandard's decoder accepts windows of 2^27 bytes by default; Jetty refuses headers above 8 KiB in HTML | A window of 2^31 is read, with up to 2 GiB of native memory. Headers may have 32 KiB, and Jetty's refusals are JSON. |

## Options that were rejected

- **L66: require the option for any negative receipt.** It needs no comparison, but refuses every export with one return. The majority is the weakest rule that refuses a
  ledger and reads a day with returns. A file of returns alone is refused too, which is safe: it equals a ledger.
- **W139: fill empty cells by default.** A `Void` column that is `Y` or empty would then void the following rows. The two layouts have equal bytes.
- **W139: refuse any empty filter cell.** It refuses an order whose status is empty in all its rows, which is not ambiguous. The exact rule costs one integer of flags for
  each basket in the sort, and also finds rows that are not adjacent.
- **W140: apply the grammar of basket files.** It would refuse `6 x cola` and `eggs (12)` in an ordinary item column. With one item a row, only the factor 1 is evidence, because no pack has
  that size.

## What `variants` found

Of 349 variants of six samples, two changed a result through `--where`: `paid.` and full-width letters did not equal `paid`, so the order was dropped. The comparison now
folds spellings. A variant with `75 ℃` in a cell showed that `--item-quantity before` would take the 7 of `7 up` beside `2 x tea`; two notations in one file are now refused.
Three others change an item's spelling, which gives another item and a warning, as before.
