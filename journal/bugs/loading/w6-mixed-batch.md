# W6: baskets without ids in a batch with ids counted again

**Found by** the independent test of 0.3.0.

**How it showed.** A batch had 100 baskets without ids and one receipt. The 100 baskets were sent again with ids, got 200 without `additional=true`, and counted twice.

**Cause.** `DateReceipts` asked whether a *batch* has ids, not whether each *basket* has one.

| Place | Fix |
|---|---|
| Reading a date from the log | Any basket in the window without an id marks the date |
| Adding an insert, also one whose receipts were all skipped, or whose only ids have no items | The same code |
| An expiry | The date is read again if the marking batch expires |
| A group of writes | Was right: a batch with any id loads its date before the next member is checked |

**Cost.** A client that sends several batches with and without ids for one date needs `additional=true` from the second on, as documented.

**Test.** `ReceiptIdentityTest.batchWithSomeIdsAlsoNeedsAdditional`.
