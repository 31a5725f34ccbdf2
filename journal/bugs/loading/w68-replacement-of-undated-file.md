# W68: `--replace-dates` repeated a file that was loaded undated

**Found by** the independent test of the fix of [W64](w64-advised-replacement.md). 0.3.0 ignored the directory's date, and did not have it.

**How it showed.** A file of 150 baskets was loaded undated, and moved below `date=`. Loading it was refused, but `--replace-dates` gave 300.

**Cause.** `CommandIngester.checkReplacement` compared other dates only for the batches of earlier releases, and only for date directories. `--date` had the same gap, as had a file that moved between two dates.

**Fix.** Like any other load, a replacement without ids is refused if its baskets would stay under another date of its site. Only a file with fewer than 8 different baskets, and under 100 in all, may equal
another dated day. The [lookup of overlaps](../../decisions/overlap-lookup.md) finds a part of an undated load, also with ids.

**Cost.** Every replacement lists the batches of its sites, and one that is down delays the others by up to 5 s. To swap the files of two dates, replace both in one command, or expire one source first.

**Tests.** `IngestCommandTest.replacementByAFileThatWasLoadedUndatedIsRefused`, `datedPartOfAnUndatedLoadIsRefused` and `replacementMovesAFileOnlyTogetherWithItsFormerDate`.
Against regressions: `replacementsOfTwoDatesMayHaveTheSameFewBaskets`.
