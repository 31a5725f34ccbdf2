# W662 to W669: checks of the readers that missed a second notation or a second file

Found by the independent test of the readers' fixes, on `ingest`, `mine` and the Python client.
W662 to W668 were in 0.5.0 too. W669 lists refusals that the fixes had introduced.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W662 | `--time-column Date,Time` stored a night sale under a date that neither cell stated | Any date in the time cell was taken for a spreadsheet's placeholder | A date next to that of the date cell is refused |
| W663 | Voided rows in a file of their own counted; `Loyal` and `loyal` in two files were two tags | The first status and the spellings belonged to one file | The table's factory owns both |
| W664 | An id that was used at 08:00 and at 19:00 was one basket if the time had a column of its own | Only the date column gave the span | A column without a role that is named like a time gives it too, in Python as well |
| W665 | `--where Date!=2026-03-02` skipped nothing on serials, Unix times and other precisions; `Voided!=True` missed -1 | The check knew fewer notations than the date parser | It uses the parser's dates and compares the time of day |
| W666 | Python's `where` had no check of dates | The rule was only in Java | The same rule for ISO 8601 |
| W667 | A discount whose item was `NONE` was dropped from the basket's value | Every null value that was no built-in marker was taken for a total | Only the label of a total is |
| W668 | No `--footer-rows` read a table with a receipt 0 and a footer | One option answered two questions | `--allow-zero-id` |
| W669 | `CC-100` was a negative amount; `02/03/2026` might mean `03/02/2026`; `2026-03-02-10:15:00` was no time | The new patterns were too wide | A sign may follow only a currency; both dates are read in one order; seconds tell a time from an offset |

Tests: the rows of `cell-cases.txt`, which Java and Python share, and `InputOptionsTest.comparesCellsAcrossFilesOfOneTable`.

A second independent test broke the first versions of two fixes:

- W668 had moved the double meaning to `--null-value ''`, so a table with the item `NA` lost the check. The id 0 now has its own option.
- W664 looked for no time beside `--date`. It also wrapped at midnight only within one sorted run, and mixed the times of two columns, which refused ordinary tables. One merge now does both.

Not changed:

- `--where 'Item!=Fish and Chips'` is refused beside the item `Chips` until the value is quoted, and a total that is not called so needs `--where` beside amounts. Both have two readings.
- A single file whose rows all have `Voided` 1 counts beside `--where Type=SALE`: no cell differs, so nothing tells 1 from a sale's code.
- A till 0 whose rows alone are interleaved is refused, and the refusal names the option that reads it.
