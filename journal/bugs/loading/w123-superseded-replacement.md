# W123: expiring a superseded replacement let removed receipts return

**Found by** the independent tests of the core and of request histories. 0.3.0 has it too.

**How it showed.** A date was loaded, and replaced twice. After the first replacement, by then empty, had been expired, the original file inserted its 20 removed receipts again.

**Cause.** A replacement clears only active batches, so only the first had a revision of the original.

**Fix.** A batch stays outdated while its replacement, or the one that has replaced that in turn, is unexpired. It follows the existing revisions, so it needs no new format and holds for existing logs.
The model in `ReceiptIdentityTest` had the same gap; it now follows the chain too, and the former code fails it.

**Not chosen.** A revision of every cleared batch in each replacement: a date that is replaced each minute would have a million.

**Unchanged.** With `replace=true`, an older version is skipped only while the batch that corrected it is unexpired, as documented.

**Test.** `DateReplacementTest.lastReplacementKeepsTheOriginalOutdated`.
