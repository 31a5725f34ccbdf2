# C8: revisions of expired batches exhausted a site's heap

**Found by** the independent test of 0.3.0.

**How it showed.** Each round inserted 500 batches, corrected every receipt with 300 requests that each touched all batches, and expired everything. Both copies, with 256 MiB, ended with
`OutOfMemoryError` although the window was empty after each round.

**Cause.** `LogIndex` kept a `TreeMap` of `Revision` objects for each revised batch until its records were dropped, 90 days after its expiry: 150,000 entries a round.

| Option | Result |
|---|---|
| Forget them at the expiry | Wrong: counts catch up from earlier positions, and need each batch as it was then. |
| Read them again from the headers | One batch needs 300 headers of 500 revisions each. Not built. |
| Move them off the heap at the expiry (chosen) | `RevisionTable` encodes them into a hash table that is mapped from a file when it is large, like the other indexes. The count before a sequence, which a replay needs for each revision, is a binary search. |

Truncating an uncommitted expiry moves them back.

**Cost.** 21 bytes for each revision and 4 for each removed basket, in slots that are an eighth to three quarters full.

**Test.** `LogStoreTest.revisionsOfAnExpiredBatchLeaveTheHeap`.
