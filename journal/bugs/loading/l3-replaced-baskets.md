# L3: removed baskets were "already present"

**Found** by the independent test of 0.3.0. After `--replace-dates` had removed a file without ids, loading it again inserted nothing and printed
"300 already present": after the replacement had expired, with a new `--source`, and for a longer version of the replacing file.

**Causes.**
1. The batch id was a hash of the content. The cleared batch is unexpired, so the site answered `duplicate`, which the command counted as present.
2. The rule that an old export must not undo a correction guessed that the correction was alive if its date had any other batch. It also ignored `--source`, and
   counted what it skipped as present.

**Fix.** Every batch gets a new id; the [condition on inserts](w20-concurrent-loads.md) now does what the derived ids did. The site's listing says
`outdated` while an unexpired replacement keeps a batch out of the window, which is the rule that it already applies to receipts. Such baskets are reported as
"skipped because they have since been corrected". The third case is such a skip, with 170 present and 50 skipped.

| Other places that took a request's hash for the window | State |
|---|---|
| Input without ids matched a batch with ids that a replacement had cleared | Fixed: treated like any cleared batch |
| It matched a batch with ids that had skipped or lost some receipts | Fixed: refused, because the hash cannot say which are left |
| `--batch-id` printed "already present" for a batch that had expired or was cleared | Fixed: it reads the batch's state and says why it skipped |
| A retry after a lost reply counted the command's own insert as present | Fixed |

**Cost.** None measured. 0.3.0's command line takes the new batch ids for another client's.

**Tests.** `IngestCommandTest.replacedBasketsAreSkippedOnlyWhileTheReplacementIsUnexpired`, `newSourceInsertsBasketsThatAReplacementHasRemoved`,
`basketsOfReplacedReceiptsAreNotPresent`, `repeatOfAnExpiredBatchIsNotReportedAsPresent`, and the [model test](../../decisions/loading-model-test.md).
