# W103: `--replace-dates` with `--batch-id` skipped the check of other dates

**Found by** the independent test of the clients.

**How it showed.** A replacement whose receipts also stayed under another date gave 580 baskets for 290. Without `--batch-id` it was refused.

**Cause.** `--batch-id` sent its batch without the checks of `CommandIngester.replaceDates`.

**Fix.** It runs them, unless the site knows the batch id, so that a repeat stays a duplicate. Its write has no condition, so a concurrent load is not compared.

**Cost.** One request for the batch id, and the lookups of any replacement.

**Tests.** `ArrivalDateTest.replacementWithABatchIdIsComparedWithOtherDates`. Against regressions: `repeatedReplacementWithABatchIdIsADuplicate`.
Expected to fail: `OutdatedListingTest.everyConcurrentUndatedCopyIsRecognized`. A condition for that write has not been tried.
