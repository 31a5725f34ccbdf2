# L520 to L523, W524, W525: requests that were taken for repeats

**Found by** the independent test of loading (L520, W524, W525), and by the review of the project's stated limits (the others). Each request succeeded.

| Id | Trigger | Effect | Now |
|---|---|---|---|
| L520 | An overwrite is repeated under its batch id with a further part | The part never counted | 409 |
| L521 | A till reuses a batch id on another date, with equal baskets | The sale was dropped | 409, if both requests state a date |
| L522 | A load without a source finds all its receipts present, and the first batch expires | Its receipts left too | It stores their ids, so that expiry gets 409 |
| L523 | An overwrite without ids expires, and the original source is loaded again | Skipped, although the date was empty | The expiry needs `force`, and the source then loads again |
| W524 | A batch with an early void is repeated with `--replace` | No tombstone | 409; and [the first load](w531-voids.md) has stored the tombstone |
| W525 | `--batch-id NAME` after `--source NAME` | Counted twice | 409, as in the opposite order |

**Cause.** `RepeatCheck` inferred from a record's outcome what its request had asked for, in one branch for each mode, and each branch forgot something. The date was ignored on purpose.

**Fix.** A record stores a fingerprint of the mode, the number of parts, the overwritten dates and the hours. Contents, id fields, source and date are in the header already, and are compared there.
A batch whose overwrite has expired holds no key any more, as was already true of receipts. Under its own batch id it gets 409, because that id must take effect once.

| Rejected | Why |
|---|---|
| One hash of the whole request, for every record | 0.5.0 lets a repeat omit its date, add ids, or add `replace=true` where that changes nothing. Those tills lose nothing, and must go on. So plain inserts and older records keep the inference, now with the parts and voids. |
| Record a skipped load for each `receiptHash` | The first attempt. That hash has the ids as written, so a reload with padded ids wrote a record, and two tests of "changes nothing" failed. Batches with equal items are now compared by their keys. |
| Refuse any load that is skipped into an empty date | While the overwrite that emptied the date is unexpired, that was its purpose, and needed `--allow-empty-dates`. A cumulative export would be refused every night. |
| Refuse the expiry of a till's overwrite too | [L63](l63-replacement-without-ids.md) tried that, and tills that expire their own batches stopped |

**Cost.** 10 bytes in the header of a correction, part or commit. A load without a source that brings only present receipts writes their ids once for each distinct batch. An export whose dates exceed
one batch, and whose order changes in each run, therefore writes them in each run. A till that computes `date` anew for a retry after midnight gets 409.

**Upgrade.** On real processes, 0.6.0 recognized the repeats of batches of 0.5.0, and 0.5.0 then copied the new records to an empty replica and recognized their repeats.

**Tests.** `RepeatedLoadTest`. The test of each row failed before the fix. `DateReplacementTest.waitingPartWithAnotherDateIsNoRepeat` asserted a duplicate for another date, and now asserts 409.
