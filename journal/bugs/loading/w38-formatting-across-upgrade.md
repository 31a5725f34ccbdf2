# The removal of direction marks split an item across the upgrade

**Found by** the independent test of loading, in this round's fix of W10.

**How it showed.** 0.3.0 loaded a Hebrew name between U+202B and U+202C. After the upgrade, the next night's file had the same spelling, and `count`
gave 60 for 120 with status 0. The unchanged first file got 409.

**Cause.** `normalizeItem` and Python's `normalize_item` removed characters that 0.3.0 had stored. Basket ids were protected from that, and items were not.

**Fix.** The characters are removed only if the rest of the item is ASCII, as in the code `4011` of W10. There they change no glyph. In right-to-left
text, or after a symbol such as `®`, they can, and such items are again read as in 0.3.0. The parts of a cell with `--item-separator` are judged one by one.

That left the ASCII items: with `4011` between marks, the real 0.3.0 and this release still gave 60 for 120. No file shows which spelling the cluster has, so
`ingest`, `catalog` and the Python client no longer guess. They refuse such an item unless `--item-formatting` is `keep`, which reads as 0.3.0 did, or `remove`.
With `keep`, the count is 120 and the first file is already present. `mine` stores nothing, and removes the characters.
Python had the same mistake with control characters around an item, which its parameter covers too.

| Option | Why not |
|---|---|
| Remove them nowhere | A code that was pasted with marks is again another item, for good |
| Refuse a file that has both spellings | Misses the spellings of two files, and no option could decide |
| Refuse every ASCII item with such marks, without an option | Stops a nightly load that 0.3.0 accepted, and the manual promises to remove invisible differences. Cleaning the export would split the item just the same |
| Ask the site for the raw spelling before a load | Incomplete: a site that has not sold the item would get the other spelling, and an ingestion token reaches only its own site |
| Remove them when a site counts | The HTTP API takes items as they are, and its batches cannot be told from those of the Python client |

**Cost.** Two spellings of a name with other letters, one with marks and one without, are two items, as in 0.3.0.
A job whose ASCII items have marks stops until it gets the option. A wrong value splits the item, and nothing detects that.

**Test.** The case above "Printed lists" in receipt-cases.txt, in `InputOptionsTest` and `test_reading.py`.
`IngestCommandTest.itemStoredWithDirectionMarksStaysOneItem`, `BasketReaderTest.catalogCodeWithDirectionMarksNeedsAnOption` and
`test_item_that_an_earlier_release_stored_differently_needs_a_parameter`. The shared cases are read with `remove`.
