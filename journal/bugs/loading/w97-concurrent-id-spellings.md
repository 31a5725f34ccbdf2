# W97: concurrent loads of two spellings of an id counted twice

**Found by** the developer of the fix of [W87](w87-plain-ids-beside-marked-ids.md).

**How it showed.** Another client inserted a receipt with direction marks around its id, between the lookup and the insert of a load with the plain id. It counted twice.

**Cause.** Only the lookup compared spellings, and it is a request of its own.

**Fix.** With `checkIdSpellings=true`, the insert compares them too. `ingest` passes it without `--additional`, and Python's `insert_receipts` always, as they do the lookup.
A date's index gets a second table, from a normalized id to the latest stored id that differs from it. Only a new receipt is compared, so repeats and corrections pass as before.

| Not chosen | Why |
|---|---|
| A conditional insert | It fails after each unrelated write of a till |
| The comparison in every insert | HTTP clients' ids are exact text |
| Removing the lookup | It refuses before any batch is inserted, and covers other dates and receipts without items |

**Cost.** Not timed. The site and `ingest` normalize each id of a batch that has a non-ASCII one. The second table takes 21 to 43 bytes for each id with invisible characters.
A load with `keep` that itself has both spellings of an id, in two of its batches, is now refused at the second. No stored format changes.

**Tests.** `PartialOverlapTest.concurrentLoadsOfTwoSpellingsOfAnIdCountOnce`, `ReceiptIdentityTest.checkedInsertConflictsWithAnotherSpellingInTheWindow`
and Python's `test_concurrent_inserts_of_two_spellings_of_an_id_count_once`.
