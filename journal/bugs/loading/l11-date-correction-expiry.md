# L11: expiring a replacement of a date emptied that date

**Found by** the independent test of 0.3.0.

**How it showed.** `day` brought 100 receipts, and `fix` replaced its date with the same ids. The expiry of `fix` got 200, and the date was empty while `day` was
listed as unexpired. With `replace=true` the same steps gave the promised 409.

**Cause.** `SharedReceipts` compared only *active* batches. That was meant for staged batches, but also left out cleared ones. The model in
`ReceiptIdentityTest` had the same exception, so it agreed.

**Fix.** Only a batch that still waits for its activation is left out. This covers the parts of a replacement too. The model has lost its exception, which makes it
stricter, and it fails on the earlier code.

A batch without ids has brought no receipt, so it [blocks no expiry](l63-replacement-without-ids.md).

**Cost.** To expire a replacement of dates, expire the batches that it replaced, or pass `ignore` or `force`.

**Tests.** `ReceiptIdentityTest.replacementOfADateExpiresOnlyWithItsOriginal` and `windowEqualsTheModel`.
