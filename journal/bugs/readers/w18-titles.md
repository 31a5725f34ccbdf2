# A title was read as a basket

**Found by** the developers (input-grammar.md) and the independent test of 0.3.0, with five files. **A stated limit:** those five equal valid files.

**Cause.** The check of inner lines saw only parsed items. It could not see what parsing discards, and looked for words such as `report` only near the
start and at the end.

**Fix.** `LineLayouts` records, for the whole file, the lines with a rare layout: beside an empty line, indented, with another line end, or without the
padding, quotes or trailing space of the others. The file is refused if half of them share no item with the other lines, and chance is unlikely to do
that. A line without common items is also refused anywhere for a word that product names lack, or if its values are all column names.

The percentage refused of 300 random slices with 10, 50 and 400 lines, and of 30 with 5,000:

| Input | Before | Now |
|---|---|---|
| groceries, clean | 14.7 / 5.3 / 0.7 / 0 | The same |
| kosarak with named items, clean | 0 / 2.3 / 1.3 / 0 | The same |
| groceries with a tenth of the lines empty, clean | 14.7 / 6.7 / 0.7 / 0 | 14.7 / 7.0 / 0.7 / 0 |
| groceries with `second till` after an empty line | 13 / 4.3 / 0.7 / 0 | 13 / 97 / 100 / 100 |
| groceries with `sales report` in the middle | 100 / 4.3 / 0.7 / 0 | 100 / 100 / 100 / 100 |
| kosarak with `afternoon` after an empty line | 0 / 2 / 1.3 / 0 | 0 / 84 / 100 / 100 |
| groceries with `second till` alone | 13 / 4.3 / 0.7 / 0 | The same |

**Wrong guess.** A trailing space first counted in both directions. Some names of groceries end with one, and clean slices of 50 lines went from 5.3% to
6.7%. Quotes and trailing spaces now count only by their absence. `export` and `total` are no such words within a name: both are brands.

## The five files

Items are opaque text, so only equality and spelling can tell a title from a basket. None of the five has an empty line, padding or another line end.

| Title | The valid file with the same bytes |
|---|---|
| `groceries` above 60 baskets of 1,000 rare words | A basket of one rare product. Eleven real lines of that file are one word that occurs nowhere else |
| `corner bakery` above the same as FIMI text | A basket of two. Nine real lines are two such words |
| `afternoon` among baskets of 10 words | An eleventh product, bought once and alone. Rename it `salt`, and it is the case of `rareBasketIsNoTitleOrQuantity` that must be read |
| `Springfield` among capitalized words | The same, with capitals |
| `corner bakery` among FIMI baskets of 10 words | Two new products, bought together: `salt leek` of that test |

A reader is a function of the bytes, so it reads both files of a pair or refuses both. Refusing would reject every file in which a product is bought
only once and alone. Only a dictionary of products could separate them, and codes, brands and other languages are in none. The reproduction script
therefore still exits with 1. `--header-rows` and `--comment-prefix` decide, and the first baskets are printed.

A line's layout is no evidence among fewer than 20 lines, or where many lines are isolated anyway.

**Cost.** Files of named items are scanned once more; files of integers are not.

**Tests.** In `BasketReaderTest`: `rejectsTitleThatOnlyItsLayoutOrWordsShow`, `rejectsTitleWithoutThePaddingOrQuotesOfOtherLines`.
`AmbiguousInputTest.titleThatEqualsARareBasketNeedsAnOption` has the limit.
