# L1004: new clients destroyed baskets at a site of 0.5.0

**Found by** the independent test of upgrades.

**How it showed.** An upgrade installs the new command line before the sites. In between, `erase` without dates removed a receipt number on all dates, and `ingest --replace-dates` emptied the dates that its file lacked.

**Cause.** Only the site made [those refusals](../loading/l552-destructive-defaults.md), while the help and the manual of the new clients promised them.

**Fix.** The Java and Python clients take a site that issues no fence for one of 0.5.0. There they decide an erasure from its dry run, and an overwrite from the listing of partitions.
To refuse both commands at such a site would have stopped ordinary backfills during an upgrade.

**Cost.** One more request for each overwrite of a site, and each erasure without dates. **Limits.** The check and the write are two requests, so a date that is written between them is not protected, nor is a write whose primary
changes to an old node in between. A Java program gets the check of an overwrite only from `checkLoad`.

**Tests.** `BordermineClientTest.refusesToEraseSeveralDatesAtASiteOfAnEarlierRelease` and `refusesToEmptyADateAtASiteOfAnEarlierRelease`, and `test_earlier_release.py`. They were not run on the earlier code; the tester's script failed there.
