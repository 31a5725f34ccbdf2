# L8: a corrupt payload skipped the check for shared receipts

**Found by** the independent test of 0.3.0.

**How it showed.** `day` overlapped `morning`. After one flipped bit on the primary's disk, the expiry of `morning` got 200 instead of 409 and
removed 100 receipts of `day`. The replica was intact.

**Cause.** `SharedReceipts` took an unreadable payload, of either batch, for one that shares nothing. That was meant to keep a corrupt
batch expirable, but `force=true` already does so.

**Fix.** The expiry gets 503, which names the corrupt batch. The failed read requests the repair, so a retry normally gets the true answer. A
batch is read only if another batch of its date has ids and has lost or skipped baskets, so most corrupt batches still expire without `force`.

| Other readers of a payload | State |
|---|---|
| `DateReceipts`, `DateReplacement` | Refused already. A staged batch is no longer read, because none of its receipts is in the window. |
| Relocation | Refused already |
| Counting | Refused already, unless the batch has expired |
| Catch-up and compaction | See [L6](../sites/l6-repair-overwrites-payload.md) |

**Cost.** If both copies of such a batch are corrupt, its expiry needs `force=true`.

**Test.** `ReceiptIdentityTest.corruptPayloadDelaysTheCheckForSharedReceipts`.
