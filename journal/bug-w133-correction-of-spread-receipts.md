# W133: a correction of spread receipts added copies

**Found** by the independent test of the clients, and reproduced on the real programs. 300 receipts were spread over three sites. A correction of 30 of them with `--site a --replace`
replaced 10 and inserted 20. `--spread --replace` did the same to receipts that `--site` had loaded.

**Cause.** A receipt's identity includes its site. Another use of `--spread` was refused only for the same source or the same baskets, and a correction has neither.

**Fix.** `--replace` is refused if every batch with ids that `ingest` has written to its site and date has the other use of `--spread`. It then has no receipt of its own kind to correct. A cluster of one site is exempt.

**Cost.** A first load with `--replace` on such a date needs `--source` with a new name. So does a correction of another client's receipts beside a spread load.

**Open.** A site and date with loads of both kinds, and the other cases of the README's row. Two designs were rejected without being built:

| Design | Why not |
|---|---|
| Refuse beside any spread batch of the date | It refuses a valid correction of the site's own receipts (`FileIngesterTest.correctionBesideASpreadLoadIsAccepted`) |
| Look up the ids at the other sites | Stores reuse ids, and a corrected receipt has other items, so a match proves nothing |

**Tests.** `FileIngesterTest.correctionOfSpreadReceiptsNeedsSpread` and `spreadCorrectionOfRoutedReceiptsIsRefused`. `correctionOfSpreadReceiptsBesideRoutedOnesIsRefused` is expected to fail.
