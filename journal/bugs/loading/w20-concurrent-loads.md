# W20: two concurrent loads counted twice

**Found** by the independent test of 0.3.0. Two loads of equal files without ids, under two names, stored 40,000 baskets for 20,000. An appended file
gave 700 for 400, and one command failed only after its insert.

**Cause.** Both commands listed the site before either wrote. Only equal batch ids protected them, which needs the same name and the same boundaries.

| Option (only the last was built) | Outcome |
|---|---|
| Compare again after writing, as 0.3.0 did for its own source | The double count has been acknowledged by then |
| Require an unchanged sequence of the site | Tills that write all day starve the load, and its own parallel batches refuse each other |
| A lock with a lease | New replicated state, and a killed command blocks the site |
| **`ifNoneAfter`: no unexpired batch of `ingest` after the listing, except this command's** | Stateless. The site checks it at the end of its log, with the earlier writes of the same sync. |

After a 412 the command lists and plans again, up to 100 times with a random backoff. Loads of other dates therefore only retry. Batches of other clients need
no condition: one that arrives after the listing could equally have arrived after the load. Dated receipts with a fixed site need none either.

**`--spread` needed more.** Two files of different lengths divide the same baskets differently, so each command can win at another site, and no
site sees both. Before it sends baskets without ids, a spread load now writes an empty conditional batch to every site. After that, no earlier plan can write anywhere.

**A wrong guess.** The test of that case failed in another way: the longer file did not find the shorter one's batch, because it tried only its own block
boundaries. It now also tries the stored block size. Trying every offset made two existing tests insert the right baskets where they expect a refusal, so
that is done only with `--additional`, where no refusal would follow.

A review found that another client's batch named `v1.till` counted for the condition but not for the listed sequence, so every plan was outdated.
Both now use the same prefixes (`otherClientsBatchWithAPrefixOfIngestDoesNotOutdateEveryPlan`).

**What remains.** Commands that give one file *different* `--site` values at the same moment write to different sites, and both succeed; in turn, the second is
refused. Two spread loads with ids that run at once with different lists of sites can send a new receipt to two sites. A command that loses the race may be refused
after it has inserted some batches, and says so.

**Cost.** Two parameters of the API and the code `PRECONDITION_FAILED`. A conditional insert reads the headers of the unexpired batches after its listing.
One empty batch a site for a spread load without ids.

**Tests.** `IngestCommandTest.loadThatAnotherHasOvertakenIsComparedAgain`, `overlappingSpreadLoadsCountOnce`, `concurrentLoadOfAnotherDateIsNotRefused` and
`interruptedSpreadLoadIsFoundInALongerFile`, where a proxy runs the second command just before a chosen write, and `SiteRoutesTest.conditionalInsertIsRefusedAfterAnUnlistedBatch`.
