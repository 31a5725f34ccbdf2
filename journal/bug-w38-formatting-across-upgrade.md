# The removal of direction marks split an item across the upgrade

**Found by** the independent test of loading, in this round's fix of W10. **Partly fixed.**

**How it showed.** 0.3.0 loaded a Hebrew name between U+202B and U+202C. After the upgrade, the next night's file had the same spelling, and `count`
gave 60 for 120 with status 0. The unchanged first file got 409.

**Cause.** `normalizeItem` and Python's `normalize_item` removed characters that 0.3.0 had stored. Basket ids were protected from that, and items were not.

**Fix.** The characters are removed only if the rest of the item is ASCII, as in the code `4011` of W10. There they change no glyph. In right-to-left
text, or after a symbol such as `®`, they can, and such items are again read as in 0.3.0. The parts of a cell with `--item-separator` are judged one by one.

| Option | Why not |
|---|---|
| Remove them nowhere | A code that was pasted with marks is again another item, for good |
| Refuse a file that has both spellings | Misses the spellings of two files, and no option could decide |
| Refuse every ASCII item with such marks | Stops a nightly load that 0.3.0 accepted, and the manual promises to remove invisible differences. Cleaning the export would split the item just the same |
| Ask the site for the raw spelling before a load | Would be complete, but the readers would have to report each changed item to `ingest` and to the Python client. Not built, for lack of time. |

**Open.** An ASCII item that 0.3.0 stored with such marks is two items until its batches expire, or until its files are loaded again with `--replace` or
`--replace-dates`. The reproduction script shows it with `ITEM = "\u202a4011\u202c"`.

**Cost.** Two spellings of a name with other letters, one with marks and one without, are two items, as in 0.3.0.

**Test.** The case above "Printed lists" in receipt-cases.txt, in `InputOptionsTest` and `test_reading.py`.
`StoredItemSpellingTest.knownBugItemStoredWithDirectionMarksStaysOneItem` is expected to fail.
