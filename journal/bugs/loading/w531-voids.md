# W531, W532: voids depended on order and content

**Found by** the independent test of loading (W531), and by the review of the project's stated limits (W532).

**W531.** An export, its voids with `--replace`, and the export again with `--replace --tag-column`: all 20 voided receipts counted again. A tombstone stopped an upsert only if the items, tags and amounts
equalled a stored version. Now no load lifts a tombstone. A mistaken void is undone by `--replace-dates`, or by a till's `replace=true`.

**W532.** A void that arrived before its sale left no tombstone without `--replace`, which the recommended feed lacked. After its sale, that feed rejected the void's whole file.
Now every load stores the tombstone of an unmatched void, and the recommended feed has `--replace`. The same mistake was in `--replace-dates`, which dropped its voids, so that a late sale counted.

| Rejected | Why |
|---|---|
| Let a void remove its receipt without `--replace` | A plain load promises to remove nothing. It is refused, and names the option. |
| A tombstone for a till's `"items": []` without `replace=true` | That is no void in the API. A till that reports an opened receipt and then its items would lose the sale in silence. |

**Cost.** A file in which a receipt has only rows of quantity 0 now keeps that receipt's other rows out if they come in a later file; they are reported as voided. The first repeat of an overwrite of 0.5.0 with voids writes its dates again.
A date with only a void has the kind `receipts`, so a file without ids needs `--source` there. After a rollback, the rerun of an overwrite with voids under its `--batch-id` gets 409.
A file that is cut after the `0` of a quantity `0.75` voids that receipt, now also without `--replace`.

**Tests.** `LoadContractTest.fileThatIsReadAgainRestoresNoVoidedReceipt`, `voidOfALoadWithoutReplaceKeepsTheSaleOut` and `voidOfAnOverwriteKeepsTheSaleOut`, and `ReceiptLoadingTest`; each failed before the fix.
The first asserted W531 in its last line, and `voidWithoutReplaceIsReportedAndNotStored` asserted W532.
