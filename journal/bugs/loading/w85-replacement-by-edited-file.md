# W85: `--replace-dates` repeated an edited file of another date

**Found by** the independent test of the fix of [W68](w68-replacement-of-undated-file.md), which was incomplete.

**How it showed.** A file of 1,000 baskets was loaded with a wrong `--date`. Without its last line, and with the right date and `--replace-dates`, it gave 1,999.

**Cause.** Other stated dates were compared only by hash sums.

**Fix.** For a replacement without ids or a date column, `OverlapCheck` compares the batches of every date. It refuses if 100 different baskets match in runs, and are most of the batch or of the input.

**Not chosen.** Any run of 8: standing orders would refuse every nightly replacement. Smaller or reordered copies remain [W54](w54-interleaved-small-files.md).

**Cost.** Such a replacement reads its site's whole window; not timed.

**Tests.** `PartialOverlapTest.replacementByAnEditedFileOfAnotherDateIsRefused`. Against regressions: `replacementMayRepeatTheStandingOrdersOfAnotherDate`.

**Open: O91.** The independent test of this fix had a nightly file with 150 standing orders in 250 baskets refused. A copy under a wrong date with 100 edited baskets gives the same stored bytes and the same command.
A higher threshold, or undoing the fix, would count that copy twice, which is worse. So the refusal stays, and names a new `--source`. Expected to fail: `replacementMayConsistMostlyOfStandingOrders`.
O91 also covers [what remains after an upgrade](w84-reordered-part.md#replacements-after-an-upgrade).
