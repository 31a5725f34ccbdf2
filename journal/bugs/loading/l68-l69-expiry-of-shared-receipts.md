# L68 and L69: expiries that removed shared receipts

A receipt is stored in the first batch that brings it. `SharedReceipts` refuses to expire that batch while another one has skipped the receipt. Two paths avoided the check.

## L68: a retained batch

**How it showed.** Two batches brought one receipt, and a clock jump retained both. The expiry of the first, by id or by source, purged it. After `retained reinsert`, the second
was back without its receipt. `expire` printed "0 baskets in 0 batches expired".

**Cause.** The purge came before the check, and the check listed only live batches.

**Fix.** The check covers live and retained batches, on both sides, and reads the id fields from retained adoptions too. Replies and `expire` report what was purged.

Release 0.4.0 answered a till's expiry of an automatically expired batch with 200, and tills that expire their own batches do that daily. So the refusal depends on the date:

| The batch has shared receipts, and its date is | Reply | Why |
|---|---|---|
| Inside the window, after a correction of the clocks | 409 | That is the reply without the clock fault, in 0.4.0 too. A 200 would be undone by the reinsertion that `status` asks for. |
| Before the window | 200 with `"retained": "kept"` | The batch is in no answer. It ends with its date. |

Rejected: 409 in both cases, which stops tills in normal operation; and a deferred purge, which needs a fourth transition only to choose between the same two outcomes at the reinsertion.
A kept batch returns if the window is later extended over its date. Without the automatic expiry, its expiry would have been refused, so the window is then the same.

## L69: a wholly skipped load

**How it showed.** `ingest x.csv --source first`, the same with `--source second`, and `expire --source first` left no receipt. So did a second load without a source, or with `--batch-id`,
and a till's expiry after an export that had only its receipts.

**Cause.** A load that changed no count stored nothing, so that a repeat would not grow the log. The check had nothing to find.

**Fix.** Such a load stores the ids of its receipts, unless loads of its own source have brought all of them. A repeat therefore still stores nothing, in any order or spelling.
If all batches of the date have that source, the headers decide it. A batch whose id the user has chosen (`named=true`) is always stored, because its id makes the repeat idempotent.

| Option | Verdict |
|---|---|
| Store every load | A cumulative nightly export would add the ids of the whole window each night |
| Store it unless a batch has the same request hash | Another order of rows gives other batches, so the same growth |
| Hand the receipts over to the other load at the expiry | The record of the other load is needed first, and 0.4.0 documents the 409 |

**Tills.** On the real 0.4.0, a till inserted a receipt, `ingest` skipped it, and the till's expiry got 409: that release stored every load. The fix restores that reply, so no till needs a step.

**Limit.** The site cannot tell a load without a name from the repeat of an earlier one, which must change nothing. Those loads count as one input.

## Tests

Each failed before the fix: `RetentionTest.retainedBatchWithSharedReceipts*` and `retainedSourceWithSharedReceiptsExpiresOnlyWithTheOther`, `LoadContractTest.whollySkippedLoad*` and
`ExpireCommandTest.whollySkippedLoadKeepsItsReceipts`, which replaces a test that asserted the loss. The loading model now keeps a write that has only skipped ids. It has no automatic window.
