# A strict grammar in place of guessing

**Problem.** The detection of input-detection.md accepted a file unless its first 400 lines showed a known sign of another layout.
39 more files were misread, most with exit status 0: comments after line 400, utilities, joined cells, quantities of 0, return flags,
partition columns, catalogs whose codes matched nothing. The Python client had almost none of the checks.

**Chosen.** A file without column names is read only if every item fits `ItemGrammar`, and no position in a line has a meaning
(`ShapeCheck`). The first baskets are always printed. New layouts are options (`--where`, `--quantity-matrix`, `--comment-prefix`) and
are never detected. The grammar runs on each batch's dictionary, not on its tokens; a refusal reads the file again to find the line.

## Options that were weighed

| Question | Option | Result |
|---|---|---|
| How strict? | Only integers without `--input-format` | Not built: it refuses `tea jam` and groceries |
| | Refuse every first line whose values do not recur | Not built: `oil / tea jam / tea jam` is an ordinary file. Titles stay statistical |
| | Refuse any value after an empty cell | Built, then dropped: one empty cell refused a file. Half of the rows must have a gap, as they still do if columns are reordered |
| Quantity 0 | Ask | Not built: a nightly job would stop on the first night with a 0 |
| | Apply a column named quantity | Chosen, which reverses input-detection.md. complete_journey has 155,518 baskets, not 155,848 |
| No-break spaces, accents | Refuse two spellings in one file | Not built: it misses Monday's spelling against Tuesday's |
| | Normalize in every reader and in Python | Chosen. The HTTP API stays opaque, so a program that sends decomposed accents has its own item |
| `4011.0` | Strip the fraction | Not built: the ids of loaded receipts would change, and a rerun would count them twice |
| | Refuse | Chosen. It replaced two special cases |
| Return flags | Refuse every unused column with a dominant value | Not built: payment methods look the same. They get a warning; a type's name or a reversal's word gets a refusal |
| Rows that `--where` skips | Send their receipts as empty, so that `--replace` removes them | Not built: `--where Store=1` would remove store 1's receipts by the ids of store 2 |
| Partitions | Statistics over all files | Kept for columns within files. It remembers a bounded number of baskets |
| | Each basket remembers its part of the table, through the merge | Chosen for directories: it is exact, and costs one `int` a basket |
| Catalog against the cluster | Check in the coordinator | Not built: it has no dictionary of items. `catalog` asks for the top 100, and an empty answer at a level warns |
| Python | Run the Java reader | Not built: the client must work without a JDK. The rules exist twice, and receipt-cases.txt tests both |

## Wrong guesses

- **The code did not shrink.** Title detection did: with `FormatDetector` and `TextSample`, from 652 lines to 580. All checks together
  grew from 1,130 lines to about 1,650, because a grammar of items says nothing about positions, flags or directories.
- **The known files did not cover their kinds.** After all of them passed, 59 new files of the same kinds still gave 26 silent misreads.
  Further rules left four: `tea=2 jam=1` and `2x tea`, which are valid items too; a title in the middle of named items; and a column
  `Units` that is constant in each receipt.
- **The zero rule** first took the index column of pandas (0, 1, 2) for quantities. It now needs more ones than zeros.

## False alarms

The percentage refused of 300 random slices with 10, 50 and 400 lines:

| Input | Before | Now |
|---|---|---|
| groceries, clean | 11.7 / 3.7 / 0.3 | 12.0 / 3.7 / 0.3 |
| groceries below `corner shop` | 92.7 / 99.3 / 100 | The same |
| groceries below an unknown header | 61.0 / 98.3 / 100 | The same |
| retail and kosarak, clean | 0 / 0 / 0 | 0 / 0 / 0 |
| kosarak with named items in a `.dat` file, clean | 0 / 0 / 0 | 0 / 2.3 / 0.7, because the file name no longer excuses a rare first line |

## Speed

CPU seconds of `mine --min-support 2% --threads 2`, medians of 5 alternating runs on shared cores at a load average of 30 to 60.

| Input | Before | Now | Note |
|---|---|---|---|
| kosarak, FIMI | 2.67 | 2.74 | |
| kosarak with items such as `Sku-17` | 3.05 | 2.90 | It was 7% slower until plain words were checked without decoding |
| groceries 100 times | 3.73 | 3.80 | |
| The same, with every cell quoted | 4.05 | 4.28 | Each cell is scanned for characters to normalize; 10% slower before the scan moved to the buffer |
| complete_journey | 11.69 | 11.56 | Parsing the quantity costs what checking the unused column did |

## The last four misreads

| Kind | Rule | What it also refuses |
|---|---|---|
| `tea=2`, `2x tea` | No item has an attached factor, and integers do not mix with names. Names that recur with another small number are quantities, however they are joined | `age=30`, `x1`, a numeric code among names |
| A title in the middle | A line outside the largest component of the co-occurrence graph, if chance is unlikely to have put it there | See the table |
| `Units`, constant in each receipt | Any unused column of small integers with zeros | A weekday or an hour from 0, which nothing tells from it |

The test has 22 spellings of a quantity, in FIMI text and CSV, with and without a written 1. The percentage refused of 300 random slices
with 10, 50 and 400 lines, and of 50 slices with 5,000:

| Input | Before | First rule | Now |
|---|---|---|---|
| groceries, clean | 12 / 4 / 0 / 0 | 13 / 26 / 0.3 / 0 | 12 / 6.7 / 0 / 0 |
| kosarak with named items, clean | 0 / 2 / 1.7 / 0 | 0 / 67 / 96 / 100 | 0 / 2 / 1.7 / 0 |
| groceries with `Second till` in the middle | 10 / 3 / 0 / 0 | 70 / 100 / 100 / 100 | 11 / 56 / 100 / 100 |
| The same as FIMI text | 0.3 / 1.3 / 0 / 0 | 86 / 100 / 100 / 100 | 32 / 99 / 100 / 100 |
| FIMI text with `second till` | 0 / 1.3 / 0 / 0 | 2 / 89 / 100 / 100 | 0.3 / 4 / 29 / 100 |
| CSV with `second till` | 10 / 3 / 0 / 0 | 12 / 23 / 0.3 / 0 | 10 / 6 / 0 / 0 |

The first rule estimated the chance of a new item from the isolated lines alone, and refused most clean files with a long tail. The share of
items that occur once is the right estimate. The last row cannot be decided: `second till` is written like `whole milk`, and a rare product
may be bought alone.

One rule now covers a first or last column, in place of four, which took `ShapeCheck` from 315 lines to 257 with its new rule. The check of every
line added more than that saved.

That check first decoded and matched each batch's whole dictionary, and `mine` took 35% more CPU time on kosarak with named items. It now stops once
a feature is common, and costs about 6% there and on groceries (four alternating runs each, on a busy machine). Files of integers skip it.
