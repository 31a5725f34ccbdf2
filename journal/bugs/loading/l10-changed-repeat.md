# L10: a changed request was taken for a repeat

**Found by** the independent test of 0.3.0.

**How it showed.** A correction was sent again under its batch id with one more line, `"items": []`. The reply was `duplicate: true`, and the receipt
still counted. The same happened to a repeat with another mode or other `parts`.

**Cause.** The hash of the receipts without items was compared only if both requests had one, by analogy with ids. The mode was not compared at all.

**Fix.** `RepeatCheck` gives 409 wherever `duplicate` would drop an effect of the request:

| Request | Stored | Reply |
|---|---|---|
| `replace` with removals | Without them, or with others | 409 |
| Ids, without the removals | With removals | 409 |
| Another mode, with receipts without items | Without them | Duplicate: they have no effect in that mode, and 0.2.0 did not record them |
| Plain or `replace` | Staged and still waiting | 409: the baskets are not in the window |
| `replace` | Some receipts were skipped as outdated | 409 |
| `stage` | Not staged | 409 |
| `replaceDates` | Other `parts`, or staged | 409 |
| `replaceDates` | A plain insert, and the date has other baskets | 409 |
| Plain | A correction with that content | Duplicate: its baskets are stored |

**Options.** Storing the mode would need a new segment version and would not help with old records. The revisions already show the mode, except for
`replaceDates` on an empty date. That now logs one revision of sequence 0, which every reader of version 3 ignores.

**What remains.** If 0.3.0 logged `replaceDates` on an empty date, and the date has since gained other baskets, a repeat gets 409: the record equals a plain insert.
A relocated batch, at least 90 days old, no longer shows its mode, and is compared by content.

**Tests.** `ReceiptIdentityTest.addedOrOmittedRemovalIsNoRepeat` and `requestWhoseModeHasNotTakenEffectIsNoRepeat`.
