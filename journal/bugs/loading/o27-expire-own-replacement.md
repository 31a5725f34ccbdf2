# O27: `expire --source` was refused because of its own batches

**Found** by the independent test of loading, in the changes for 0.4.0. A growing export was loaded 48 times and then with `--replace-dates`. Every `expire --source` got 409, and only `--force` worked.

**Cause.** Since [L11](l11-date-correction-expiry.md), cleared batches block the expiry of their replacement. The command names them in `ignore`, and cut that list at 2,000
characters to fit the request line.

**Fix.** An expiry takes `ignorePrefix`, and the command sends one prefix for each source. If another source's name extends it, as `night.late` does `night`, it still sends ids.

**Not chosen.** Expiring the cleared batches first. It does not help after `--replace`, where the 48 batches that have brought the corrected receipt all hold baskets. It also
forgets the removed receipts before the site has accepted the expiry of their replacement.

**Cost.** One parameter of the API. A source with both about 40 overlapping loads and such a namesake needs `--force`, or both sources in one command.

**Tests.** `IngestCommandTest.sourceWithManyLoadsExpiresWithItsCorrection` and `expiryDoesNotIgnoreASourceWhoseNameExtendsItsOwn`.
