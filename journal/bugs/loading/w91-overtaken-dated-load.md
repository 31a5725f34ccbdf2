# W91: a dated load counted twice beside a concurrent undated one

**Found by** the independent test of request histories. A load of 500 receipts with `--date` had compared its input and waited for a killed replica. A load of the same file without `--date`
wrote first, and 1,000 baskets counted. In turn, the dated load is refused. It is a gap in W20.

**Cause.** Dated receipts were sent without a condition, because the site recognizes them. It does so only on their own date, and the checks of [W84](w84-reordered-part.md) run in the client.
`--replace-dates` sent no condition either.

**Fix.** Both now send `ifNoneAfter`. Its new parameter `pattern` restricts it to the ids of undated and spread batches, so dated tills and other clients refuse nothing.
A replacement without ids or a date column is compared with all dates, so each batch of `ingest` counts for it.

After a 412, `ConditionalWriter` lists again, compares only the added batches, and repeats the write. If they may hold the same receipts, the command plans again, which gives the usual refusal.
A replacement repeats only its last part, and expires its staged parts if it is refused.

**A gap in that fix.** The test of the fix let a client of 0.3.0 send the undated copy, and 1,200 baskets counted for 600. The ids of earlier releases have no flag, and matched no pattern.
Now all of them match. Comparing only runs of baskets would miss a reordered copy, so their receipts under a later date always cause a new plan, which looks up the ids.
That costs a backfill one plan for each such concurrent load, up to the limit of 100.

| Not chosen | Reason |
|---|---|
| The condition of W20 for dated receipts | Every till would outdate the plan of every other |
| Selecting dated ids with `except` | A file name can contain any part of an id |
| A new plan after each 412 | A till without dates would outdate each comparison of a large input |
| Storing whether a batch had a date | A new format, although the id has that flag |

**Cost.** Each such write scans the site's unexpired batches. After a concurrent undated load, each remaining batch needs further lookups. Neither was timed.

**What remains.** A command that loses the race may be refused after some of its batches. For a spread load, those at other sites count twice until its source is expired.
Two concurrent dated loads whose ids differ only in invisible characters both succeed (W97).

**Tests.** `OutdatedListingTest.loadIsRefusedIfACopyOvertakesIt`, `loadIsRefusedIfAnEarlierReleaseOvertakesIt` and `loadFinishesBesideOtherBaskets`, and `SiteRoutesTest.conditionCountsOnlyTheBatchesThatMatchAPattern`.
