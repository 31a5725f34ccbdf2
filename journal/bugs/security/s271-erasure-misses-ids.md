# S271, S272, S273: `erase` left a receipt, a load restored it, and a backup kept it

**Found by** the [independent check of operations](../../measurements/operator-check.md) (S271), and by its review of the code.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| S271 | `till=3,receipt=17` was "no receipt" on dates of 0.4.0. If another date had it, the command succeeded and left those. So did renamed fields, and `17` beside a till's `0017`. `receipt=7` was not found under its single field. | A batch with other or no field names had no spelling of the id, which counted as "absent" | The request erases what is certain, and then fails with each id that has the same values. A single field may be named. |
| S272 | After `erase --receipt 3,5` and `adopt --id-fields till,receipt`, the file restored that receipt, and till 5's receipt 3 was skipped as erased | The record's key had the values in stored order, and a load's keys are in the order of their names | The record keeps such an id itself, and each write derives its key from the adoption |
| S273 | A backup of a node that had the erasure's record, but had not yet rewritten its files, held the items. A returning node is in that state for about 2 s, and one with a full disk for longer. | The backup copied the segments as they were | It sweeps its copy |

**Options for S271.** Erasing every order of the values would remove another customer's receipt wherever tills and receipts have small numbers. Requiring an adoption first fails for retained dates and for tills' arrays.

**Tests.** `ErasureTest`: `failsWhileAnIdWithOtherFieldNamesRemains`, `overwrittenVersionWithoutFieldNamesIsErasedByItself`, `failsWhileATillsIdWithOtherPaddingRemains`, `singleFieldMayHaveItsName`,
`erasureBeforeAnAdoptionKeepsOutItsReceiptAndNoOther`, `backupOfANodeThatHasNotRewrittenItsFilesLacksTheItems`.
