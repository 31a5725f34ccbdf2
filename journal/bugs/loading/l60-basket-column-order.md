# L60: an id of several columns depended on their order

**Found by** the independent test of the clients. 0.3.0 has it too.

**How it showed.** `ingest` joins the basket columns in the file's order, whatever `--basket-column` lists, and Python in the order of its argument. With `Till,Receipt` for a file that has `Receipt` first,
a reload through Python or from a second export gave 400 baskets for 200. A correction of till 1, receipt 3 replaced till 3, receipt 1.

**Fix.** The lookup that both clients send also tries the other orders of an id's two or three fields (`ReorderedIds`). If a date has 8 different baskets with equal items under such ids, and more equal than
changed ones, they are `unnormalized`, which both clients refuse. Stored ids keep their meaning. The documents now say that the order is part of the id.

| Not chosen | Why |
|---|---|
| The option's order in `ingest` | After the upgrade, a small correction of an earlier load would hit the other till, for users who are not affected today |
| A refusal whenever the option and the file differ | 0.3.0 advised exactly that option, and it is right for everyone who uses one export |
| Sorted fields | Till 1, receipt 3 and till 3, receipt 1 would be one receipt |
| A refusal for one reordered id, or if no stored id has its fields in their positions | Till 2's first receipt has such a match every morning on which till 1's first one was voided |

**Still open.** A correction has other items, so only its id could tell, and the site stores no column names. With small receipt numbers, the request equals a valid correction of the other till.
A reload of fewer than 8 different baskets, and ids of over three columns, are not recognized either. The finder's script therefore still fails in its third case.

**Cost.** A lookup hashes up to five more ids for each of at most 20,000 receipts; not timed.

**Tests.** `CompositeIdTest.otherColumnOrderIsRefused`, `otherOrderOfThreeColumnsIsRefused`, and as a guard `tillsWithSmallReceiptNumbersAreNoReordering`.
Expected to fail: `smallCorrectionInAnotherColumnOrderKeepsOtherReceipts`.
