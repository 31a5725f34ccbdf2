# L49: following the advice of two refusals deleted the previous night

**Found by** the independent test of the clients. It is a regression from 0.3.0.

**How it showed.** An undated job with restarting ids runs after midnight. After the upgrade it was refused with "pass --date with their date". That date held the night before, so the load conflicted,
after inserting the 20 ids that were new. The conflict advised `--replace`, which removed all 300 receipts of that night.

**Cause.** The messages and the changelog assumed that the date of the sales is free. `StoredReceipts` also sent known and new ids of one date in separate batches.

**Fix.** The refusals of `ingest` and Python name the day of arrival, unless it has those ids too, and say to omit `--replace`. The site's conflict says that a replacement removes the stored receipts.
Three steps of the changelog state which date to pass. Known and new ids stay in one batch, which the conflict rejects whole.

**Not chosen.** Accepting the undated load, or refusing `--replace`, if most ids have other items. A reload with another item column looks the same: the first would count it twice, and the second would refuse a documented correction.

**Limit.** `--replace` with the date of the sales still replaces the night before, as in 0.3.0. No message advises it.

**Cost.** None.

**Tests.** `ArrivalDateTest.refusalOfReusedIdsNamesTheDayOfArrival`, `conflictWithThePreviousNightInsertsNothing`, and Python's `test_refusal_of_reused_ids_names_the_day_of_arrival`.
Expected to fail: `ArrivalDateTest.replacementWithNewSalesKeepsThePreviousNight`.
