# W103: `--replace-dates` with `--batch-id` skipped the check of other dates

**Found by** the independent test of the clients.

**How it showed.** A replacement whose receipts also stayed under another date gave 580 baskets for 290. Without `--batch-id` it was refused.

**Cause.** `--batch-id` sent its batch without the checks of `CommandIngester.replaceDates`.

**Fix.** It runs them, unless the site knows the batch id, so that a repeat stays a duplicate. Its write has the condition of any replacement, so a load that writes first is compared too.

**Cost.** One request for the batch id, and the lookups of any replacement.

**What remains.** If the replacement writes first, an undated or spread load that has already made its comparison does not notice it: its condition covers only the batch ids of `ingest`.
A condition on all ids would repeat that load's plan after each write of a till, and a prefix would change the id by which the caller expires the batch. Neither was built.

**Tests.** `ArrivalDateTest.replacementWithABatchIdIsComparedWithOtherDates`. Against regressions: `repeatedReplacementWithABatchIdIsADuplicate`.
In `OutdatedListingTest`: the `--batch-id` cases of `loadIsRefusedIfACopyOvertakesIt`, and `replacementWithABatchIdSucceedsAfterAnUnrelatedConcurrentLoad`.
Expected to fail: `loadIsRefusedIfAReplacementWithABatchIdOvertakesIt`.
