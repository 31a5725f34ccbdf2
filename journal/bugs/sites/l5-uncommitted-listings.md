# L5: listings and refusals rested on uncommitted operations

**Found by** the independent test of 0.3.0.

**How it showed.** With the replica paused, an expiry and a replacement of a date got 503, but the primary's batch list omitted the
expired batch and showed the replaced one without baskets. A repeated `expire --source` therefore found nothing to do and exited
with 0. When the primary then lost its disk, the batch counted again.

**Cause.** `LogIndex` describes the log at its tail. `LogListing` compared only a batch's *insert* with the committed sequence, and took
its expiry, its revisions and its activation from the tail.

**Every reader of the tail**

| Reader | State |
|---|---|
| `GET .../batches`: which batches are unexpired | Fixed: `findLiveInsertsAt` |
| `basketCount` and `staged` of a listed batch | Fixed: `countRemainingBasketsAt`, `awaitsActivationAt` |
| `GET .../batches/{id}` during an uncommitted relocation | Fixed: `findInsertAt` |
| `GET .../log`, `expired=true` | Was right: it ends at the committed sequence |
| A 409 for a receipt, a missing part or a shared receipt; 404; 422 | **Had the same bug.** A refusal waited for one exchange with the replica, but an exchange carries at most 4 MiB. In the test, a 409 named a receipt of sequence 41 while 3 was committed. It now waits until the tail that it was decided on is committed. |
| `duplicate: true`, and the 409 for other content | Was right: both wait for their record |
| Skipped receipts | Was right: the reply waits for a later record |
| Counting, compaction and the base | Was right: they use the committed sequence |
| The automatic window, the forecast of expiries | They only submit writes, or prepare counts that committed records must confirm |
| `bordermine_log_baskets`, `bordermine_log_sequence` | They describe the disk. The help text now says so for both. |
| A backup | May hold operations whose outcome the client never learned, as after any 503 |

**Rejected.** Refusing a listing while the tail is ahead: under steady writes it always is, and the documents promise a listing without
the replica. A listing at the committed sequence cannot show a write that is in flight, so a loader that decides from a listing
needs the site to check its decision (W2, W20).

**Cost.** A listing reads the headers of the uncommitted records, at most one write queue. A refusal can take a few more exchanges.

**Tests.** `SiteRoutesTest.listingsShowNoUncommittedOperation`, `ReplicationTest.refusalWaitsUntilTheRecordsBeforeItAreCommitted`.
