# O63: an undated receipt file of 0.1.0 could not be appended to on the same day

**Found by** the third independent test of the clients.

**How it showed.** Release 0.1.0 loaded 200 undated receipts. With 20 more on the same day, the file got `BATCH_CONFLICT`.

**Cause.** That release stored no ids, so the site demands `additional=true` for new receipts of that day. `FileIngester.containsAllBatchesWithoutIds` passes it if the input contains
all those baskets, but did so only for dated input.

**Fix.** An undated input passes it if it contains the site's baskets without ids of every date. The real 0.1.0 then gave 200, 220 and 230 baskets.

**Cost.** One more listing for such an input.

**Test.** `IngestCommandTest.undatedReceiptsOfTheFirstReleaseCanBeAppendedToOnTheSameDay`.
