# L58: a correction that added ids was taken for a repeat

**Found by** the independent test of the ingestion API. 0.3.0 has it too, and [L10](l10-changed-repeat.md) had missed it.

**How it showed.** A corrected basket was sent without its id, and then under the same batch id with its id and `replace=true`. The reply was `duplicate: true`, and both versions counted.

**Cause.** A repeat may add ids, so only the items were compared.

**Fix.** With `replace`, such a request gets 409.

**Cost.** None. **Test.** `ReceiptIdentityTest.correctionThatAddsIdsIsNoRepeat`.
