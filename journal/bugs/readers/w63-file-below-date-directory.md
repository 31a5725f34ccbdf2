# W63: a loaded file counted twice below a date directory

**Found** by the third independent test of the clients, as a regression from 0.3.0. A file of 150 baskets without ids was loaded on its day of arrival, and moved below `date=2026-03-01/`. Loading that gave 300.

**Cause.** `FileIngester.selectBatches` compared other dates only for undated input, `--date` and the batches of earlier releases. Directories became a source of dates with W9, and were not added there.

**Fix.** A date from a directory is treated like `--date`, so the repeat is refused.

**Cost.** Such input is compared with the batches of all dates, which were listed already. Two dates with exactly the same baskets need `--source`. A date column is still trusted.

**Test.** `IngestCommandTest.loadedFileIsRefusedBelowADateDirectory`.
