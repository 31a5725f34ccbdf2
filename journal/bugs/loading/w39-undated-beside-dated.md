# W39: an undated copy beside its dated file counted twice

**Found** by the independent test of loading, in the changes for 0.4.0. `ingest dated.csv undated.csv` gave 300 baskets for 150. Two commands gave 150, and so did 0.3.0.

**Cause.** Since [O4](o4-later-bad-row.md), all lookups precede the first write, and `InputOverlap` compared only receipts of one site *and date*.

**Fix.** `InputOverlap` also compares each undated receipt with the dated ones of its site. An equal one is left to the dated file. Other items are refused, as a
lookup would. With `--separate-tables`, such an id counts as shared.

**The same without ids.** An undated input is compared with every date, but a dated one not with the day of arrival, so the result depended on the order. Dated inputs now come first.

**Not chosen.** Loading the dated files before looking up the others: a refusal would then follow an insert.

**Cost.** A hash table of the undated receipts of one site. The undated file does not send the skipped receipts, so it does not block the expiry of the dated one.

**Tests.** `IngestCommandTest.undatedCopyBesideItsDatedFileCountsOnce` and `undatedCopyWithoutIdsBeforeItsDatedFileCountsOnce`.
