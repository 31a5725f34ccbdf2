# W125: a refused undated load inserted its new ids

**Found by** the independent test of the clients. No release has it.

**How it showed.** Two nights with restarting ids were loaded without dates on one day. The second was refused, but its 40 ids above the first night's highest were inserted. The advised `--date` then counted them twice.

**Cause.** Receipts that the lookup has found get a batch with their stored date, and the others an undated one. The site's conflict rejected only the first.
[L49](l49-advised-date-lost-previous-night.md) had corrected this only for dated input.

**Fix.** If the lookup shows a conflict and `--replace` is not set, the new ids join the batch with today's date, which the site rejects whole. Python puts both kinds into one batch, and was not affected.

**Failed attempt.** Refusing the plan in `ingest`. One late line at one site then stopped the export at every site, and the message named no receipt.

**Limit.** As documented, only the batch with the conflict is rejected: a `--spread` load, or one of over 50,000 receipts a site, may still insert others.

**Test.** `ArrivalDateTest.conflictOfTwoUndatedNightsOnOneDayInsertsNothing`.
