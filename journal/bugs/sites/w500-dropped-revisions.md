# W500: a dropped batch left the counts with baskets that it never had there

**Found by** the independent tests of the core and of the open leads, on three paths.

| Path | Trigger | Exact count |
|---|---|---|
| Window scan | A former copy runs on as the spare, a corrected or staged batch is dropped, and a failover makes the node a copy again | 25 or 30 for 20 |
| Refresh | A tier has counted a corrected small batch, which is dropped before its next refresh | 295 for 300, also later |
| Lookup | The same counts are moved by `/v1/counts` | 295 for 300 |

**Cause.** A batch's key holds its number of revisions, and the index forgets those with the insert. The expiry, which stays in the log for longer, then named revision 0. The window of a spare
removed that key and kept revision 1. An update expected the read of a dropped batch to fail, but a merged segment still had revision 0. A scan at an old cut would have added revision 0 back.
A later test of the core found one more path: after a restart, the first compaction dropped the batch between its revision and its expiry in the window's replay, and every scan then failed for good.

**Fix.** The base already stores `lastExpiry`, the record by which all dropped batches had expired. The operations up to it are incomplete, so `Window.computeDifference` refuses any range that starts
before it, and its callers recount. The test comes after the replay, because the compactor runs concurrently. A cache that is older is rebuilt from the base.

Two checks would now catch any mistake of this kind. Every read of `Window` compares its baskets with the log's positions, those outside a scope's dates by their headers. On a difference it discards the cache,
and an update becomes a recount, while a scan is refused and repeated. The leader compares the empty itemset's sum with the sites' positions at each snapshot, and discards the tier on a difference. That also repairs a tier that 0.5.0
has stored wrongly, unless its scope has dates or tags: there the site's own count is the only reference, and the tier is discarded at that site's next refresh. Border checkpoints have format 3, so none of 0.5.0 is trusted.

That test also saw the leader ask the same copy again up to 10,057 times, because each `HISTORY_RECLAIMED` started a new call. It now starts one only if the request would differ. Otherwise the call backs off and tries the other copy.
A site that commits all the time still gets a new call for each new position.

**Rejected.**
- Keeping a dropped batch's revision count until its expiry is dropped. It would have to survive restarts and transfers of the base, so it is a new stored format, and it saves one recount in 90 days.
- Refusing only the keys whose insert is below the base. The index also hides the revisions that later inserts made to such a batch, so a range that ends before the expiry names no key and is still wrong.
- Checking every snapshot. The estimates of [drift summaries](../../decisions/drift-summaries.md) are rounded, so watches stopped in most seeds.
- Resetting the window of a promoted spare. It fixes only the first path.

**Cost.** One recount of each tier on each copy after the upgrade. A scope with dates reads one more header for each batch outside it.

**Tests.** `DroppedBatchTest` has the first three paths, a reply that is corrupted in transit, and a copy that refuses every scan. All six cases failed on 0.5.0's code. My first versions of the refresh and the lookup passed
there: the leader's pending long poll moved the counts past the expiry, which is probably why the independent script of the lookup can pass too. `TierLifecycleTest.scanThatContradictsTheLogIsRefusedAndThenRepeated` and
`updateThatContradictsTheLogIsRecounted` failed there too, and so does `WindowReplayTest`, for the race. Every seeded simulation now fails if either check fires.
