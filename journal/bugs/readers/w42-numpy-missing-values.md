# A printed NumPy array with a missing value was misread

**Found by** the independent test of loading. 0.3.0 has it too, and the fix of W10 missed it.

**How it showed.** `groupby(...).unique().to_csv()` writes `['jam' nan 'tea']`. That gave the item `nan 'tea'`, with status 0. So did `[None 'jam' 'tea']`, and
`[b'jam' b'tea']` gave one item.

**Cause.** An unquoted element extends to the next comma, as Spark and PostgreSQL print it, and NumPy prints no commas.

**Fix**, in `PrintedList` and `lists.py`:

| List | Now |
|---|---|
| `nan` or `None` before quoted text or another missing value, or among numbers | No item |
| Printed bytes; `<NA>`, `NaT` or a number before quoted text | Refused |
| Unquoted text with a space, after an element without a comma, as in `['egg' 11 12]` | Refused |

**Not chosen.** Ending `nan` at any white space: `[nan bread, egg]` is a list of two. Refusing every unquoted element that ends with a quote:
so is `[Beer "Export", egg]`.

**Upgrade.** A loaded file with such cells now has other items, so `ingest` refuses it until `--replace` or `--replace-dates` corrects them.

**Tests.** "Printed lists" in receipt-cases.txt, in `InputOptionsTest` and `test_reading.py`.
