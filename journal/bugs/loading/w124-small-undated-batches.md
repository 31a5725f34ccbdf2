# W124: receipts of small undated batches counted twice

**Found by** the independent test of the clients. 0.3.0 has it; the fix of [W92](w92-python-dated-reload.md) had removed it, and that of [O108](o108-standing-orders-refused-backfill.md) brought it back.

**How it showed.** Tills sent the last 120 receipts of a day after midnight, without a date, a few in each request. The dated export of that day then gave 420 baskets for 300, in `ingest` and in Python.

**Cause.** The equal receipts had to be most of the input's date or of the smallest batch with 8 receipts. Smaller batches were left out, although the matches can fill many of them.

**Fix.** If those have 8 receipts together, 8 different equal receipts suffice.

**Not chosen.** Taking them for one batch of their total size: the same tills also send the whole next day, which would hide the matches again.

**Cost.** O108's refusal of standing orders now also occurs beside such batches. A refusal ranks below a wrong count.

**Tests.** `ArrivalDateTest.receiptsOfSmallUndatedBatchesAreRefused` and `test_receipts_of_small_undated_batches_are_refused`.
