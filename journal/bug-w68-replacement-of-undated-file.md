# W68: `--replace-dates` repeats a file that was loaded undated

**Found by** the independent test of the fix of [W64](bug-w64-advised-replacement.md). It is open. 0.3.0 ignored the directory's date, and did not have it.

**How it shows.** A file of 150 baskets was loaded undated, and moved below `date=`. Loading it is refused, but `--replace-dates` gives 300.

**Cause.** `CommandIngester.checkReplacement` compares other dates only for the batches of earlier releases.

**Why it is open.** No fix was attempted. Comparing all batches would refuse two replacements that swap the files of two dates, unless a batch records that it arrived undated.

**Test.** `IngestCommandTest.replacementByAFileThatWasLoadedUndatedIsRefused` is expected to fail.
