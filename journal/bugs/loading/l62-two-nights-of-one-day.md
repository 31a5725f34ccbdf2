# L62: `expire --source` removed two undated nights of one day

**Found** by the independent test of the clients, and reproduced on the real programs. Two nights of 200 receipts were loaded without dates under one name on one day.
`expire --source` removed all 400 without asking (P76).

**Cause.** The check of [L2](l2-expire-source.md) needed two stored dates, but both nights had the day of their arrival.

**Fix.** A source also needs `--date` or `--all-dates` if several runs hold its baskets at one site, and one of its batches may lack its date. The refusal lists the batch ids, with which one night can be expired.
A repeat that inserted nothing is no second load.

**Cost.** A resumed or appended undated load needs the option too. So do several loads with ids by 0.3.0, whose batch ids do not state whether they had a date.

**Limits.** `--date` selects a stored date, so it expires both nights. Batches of 0.2.0, and those of 0.3.0 without ids, name no run, so two such loads of one day
cannot be told from one load of several batches, and are expired together.

**Regression of the first version**, from its independent test. It took each random batch id of 0.2.0, and each site's own command, for another night (`oneNightOfAnEarlierReleaseNeedsNoOption`).

**Tests.** `ExpireCommandTest.twoUndatedLoadsOfOneDayNeedAnOption` and `repeatedUndatedLoadNeedsNoOption`.
Expected to fail: `twoNightsOfAnEarlierReleaseWithoutIdsNeedAnOption`.
