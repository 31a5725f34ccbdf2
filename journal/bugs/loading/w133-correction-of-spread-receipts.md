# W133: a correction of spread receipts added copies

**Found** by the independent test of the clients, and reproduced on the real programs. 300 receipts were spread over three sites. A correction of 30 of them with `--site a --replace`
replaced 10 and inserted 20. `--spread --replace` did the same to receipts that `--site` had loaded.

**Cause.** A receipt's identity includes its site. Another use of `--spread` was refused only for the same source or the same baskets, and a correction has neither.

**Undone attempt** (508c50d3). `--replace` was refused if every batch with ids that `ingest` had written to its site and date had the other use of `--spread`. Its independent test loaded the stores with `--batch-id`,
beside an unrelated spread load. A valid correction was then refused, and the advised `--spread` overwrote 30 receipts of another site. Lost data ranks above a double count.

**Open.** Nothing in a correction says which load it corrects. Two designs were rejected without being built:

| Design | Why not |
|---|---|
| Refuse beside any spread batch of the date | It refuses a valid correction of the site's own receipts (`FileIngesterTest.correctionBesideASpreadLoadIsAccepted`) |
| Look up the ids at the other sites | Stores reuse ids, and a corrected receipt has other items, so a match proves nothing |

**Test.** `FileIngesterTest.correctionOfSpreadReceiptsWithoutSpreadIsRefused` is expected to fail.
