# L62: `expire --source` removed two undated nights of one day

**Found** by the independent test of the clients, and reproduced on the real programs. Two nights of 200 receipts were loaded without dates under one name on one day.
`expire --source` removed all 400 without asking (P76).

**Cause.** The check of [L2](bug-l2-expire-source.md) needed two stored dates, but both nights had the day of their arrival.

**Fix.** A source also needs `--date` or `--all-dates` if several runs hold its baskets and one of its batches may lack its date. The refusal lists the batch ids, with which one night can be expired.
A repeat that inserted nothing is no second load.

**Cost.** A resumed or appended undated load needs the option too. So do an earlier release's loads with ids, whose batch ids do not state whether they had a date.

**Limits.** `--date` selects a stored date, so it expires both nights. Batches without ids of earlier releases name no run, so two such loads of one day still count as one.

**Tests.** `ExpireCommandTest.twoUndatedLoadsOfOneDayNeedAnOption` and `repeatedUndatedLoadNeedsNoOption`.
