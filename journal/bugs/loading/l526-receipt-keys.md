# L526, S527, W528, L529, S530, L539: a receipt's identity depended on the request

**Found by** the independent tests of loading (L526, S527, W528) and of operations (S527), and by the review of the project's stated limits (the others).

| Id | Trigger | Effect | Now |
|---|---|---|---|
| L526 | A till sends `[3, 17]` without `idFields`, after a file | It replaced receipt 3 of till 17 | 409, unless an adoption has stated the order |
| S527 | An erased `007` is sent as `7` | It was stored again | Skipped. An array without `idFields` on a date with an erasure gets 409. |
| W528 | A time field has `+0100`, a comma or the basic format | Counted twice | One key. Other text in such a field gets 400. |
| L529 | A till sends `"01"` and `"1"` | One receipt if the items were equal, else two | Always one: other items get 409 |
| S530 | An id of several values is erased without names, and a load names them | It returned | 409, until an `erase` with the names says which receipt it was |
| L539 | Two ids have one 64-bit hash | A correction replaced the other receipt | 409 |

**Cause.** Four places each chose between the id as written and its normalized key, from the request's options and the date's history. The site also guessed the order of unnamed values.

**Fix.** Every operation uses the key, and nothing is guessed. See [the decision](../../decisions/one-receipt-key.md) for what that changes for tills.

**Stored data.** Keys are computed from the stored ids, so nothing is migrated. Two paddings that 0.5.0 stored stay two receipts: a write or an erasure selects the one with its spelling.
A stored id with an invalid time is still recognized, because only a request with a new key is refused. An erasure of 0.5.0 has the old key of a time such as `+0100`, so its id as written is compared too.

**After its independent test.** The first version skipped every id with an erased key, so a correction of a `01` that 0.5.0 had stored beside an erased `1` was dropped. A receipt in the window with its padding now has precedence
(`ErasureTest.secondPaddingOfAnEarlierReleaseOutlastsTheErasureOfTheFirst`). The grammar of times also lacked `20260302` and the suffix `UTC`, which 0.5.0 had accepted.

**L539.** Before a receipt is replaced or voided, the site decodes its batch and compares the normalized ids. It does not do so for a skip: the tombstones, replaced versions and erasures hold only hashes, so
that would not close the case, and every rerun would decode its dates again. What remains needs a collision (3 in 10 billion for a date of 100,000 receipts) and also equal items, a void or an erasure. The manual states it.

**Cost.** A correction decodes each batch that it changes. One receipt in a batch of 50,000 took a median of 25 ms, against 15 ms in 0.5.0: one run of 200 each, on a busy machine.

**Tests.** `LoadContractTest`, `ErasureTest` and `ReceiptKeysTest`; the test of each row failed before the fix. The script for S527 probes with an array without `idFields`, which is now refused;
`ErasureTest.idArrayWithoutFieldsIsRefusedBesideAnErasure` has that case.

| Replaced test | It asserted |
|---|---|
| `tillTakesThePartitionsIdFields` | L526 |
| `tillsKeepPaddedIdsWithOtherItemsApartUntilALoad`, `adoptionKeepsPaddedIdsOfTillsApart`, `failsWhileATillsIdWithOtherPaddingRemains`, the end of `checkedInsertConflictsWithAnotherSpellingInTheWindow` | L529 |
| `receiptErasedWithoutFieldNamesIsErasedAgainAfterALoadThatNamesThem` | S530 |
