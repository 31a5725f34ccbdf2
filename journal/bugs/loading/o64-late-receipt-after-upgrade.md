# O64: a late receipt was refused after an upgrade

**Found by** the independent test of the fix of [W7](w7-upgrade-counts-again.md), which caused it.

**How it showed.** Release 0.3.0 loaded two days whose receipt numbers restart. The file gained receipt 51 of the first day, with the items of receipt 51 of the second, and was refused.

**Cause.** Only new receipts are looked up on later dates, so one equal receipt was a majority for `hasMostlyEqualReceipts`.

**Fix.** A stored receipt is no evidence if its date is known to be right: the input has it on that date too, or its run wrote three or more dates, which an undated run cannot.

**Failed attempt.** Trusting a run with two dates failed `editedFileThatAnEarlierReleaseLoadedWithoutDatesIsRefused`. An undated run can span midnight.

**What is still refused.** A late file whose few receipts equal those that a nightly run of an earlier release stored on a later date. An undated nightly job that ran after midnight leaves the same bytes,
and then the receipts would count twice. The refusal names `--additional`.

**Cost.** One more pass over the input's receipts for each lookup; not measured.

**Tests.** `IngestCommandTest.lateReceiptIsAcceptedIfItsFileAlsoHasItOnTheLaterDate` and `lateReceiptIsAcceptedBesideAnEarlierRunWithSeveralDates`.
