# W67: a directory's small source counted twice under another name

**Found by** the independent test of the fix of L31, which caused it.

**How it showed.** A file of 150 baskets without ids was loaded, and then its directory with 60 more. An appended concatenation of both was refused, and with `--additional` gave 310 baskets for 250.
A directory that was renamed twice, and gained a small file each time, was refused too, or gave 395 for 380. So was a list with `--one-table` whose first file changed twice.
Small files that one `--replace-dates` had loaded, and that were appended to and reordered, gave 370 for 220; that case is older.

**Cause.** Since L31, a directory's new files get their own source. A source below 100 baskets was recognized only by its path, or as whole files.

**Fix.** Once one source has identified the input, `SourceResolver.compareSmallSources` searches its other baskets for each remaining source, at file starts and after each match. A whole source with
8 different baskets is present, and one with 4 to 7 causes a refusal. `CommandIngester.splitCombinedSource` divides any source of 100 baskets with which several listed files start, not only that of the same list.
The [lookup of overlaps](../../decisions/overlap-lookup.md) refuses what both miss.

**Not chosen.** Recording which sources an input contained: a source of one basket would then swallow an equal appended basket.

**Failed attempt.** The lookup first omitted the batches that any input of the command had matched. The [model test](../../decisions/loading-model-test.md) showed in 3 of 200 seeds that a file
beside its directory then counted twice. Each input is now compared by itself, except for separate tables.

**Cost.** One more search for each source; not measured. If two listed files share a run of baskets, and the command is interrupted between them, its repeat is refused.
A source with fewer than 4 different baskets remains part of [W54](w54-interleaved-small-files.md).

**Tests.** `IngestCommandTest.appendedConcatenationOfTwoSourcesCountsOnce`, `directoryThatGainsASmallFileUnderEachNameCountsOnce`, `oneTableWhoseFirstFileChangesCountsOnce`,
`appendedFilesOfAReplacementCountOnceBesideANewFile` and `DirectoryLoadingModelTest`. Against regressions: `appendedBasketThatEqualsATinySourceIsInserted`.
