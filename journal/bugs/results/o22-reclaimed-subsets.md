# O22: rules expire when their batches are reclaimed (open)

Found by the independent test of the clients. The rules of a result with `include` get `RESULT_EXPIRED` while its rows are still served.

**Cause.** Their subsets are counted on demand at the result's cut. A site kept expired batches only up to 32 MiB or a tenth of its window, so a larger
expiry after the answer removes the baskets. The reply is a refusal, never a wrong rule. The commands repeat the query, and saving such a result works since O7.

| Option; the third and the last were built | Outcome |
|---|---|
| Count the subsets before the answer | Each query with `include` would count up to 100,000 more itemsets at every site, and a slow site would hold back its exact answer |
| Count them in the background | The same load without any request for rules, and the race with the expiry remains |
| Keep expired batches for some minutes | With 5 minutes by the records' stamps, the counts 40 s after the expiry succeed. But four cases of `LogStoreTest` fail, among them the stated retention of a tenth, and nothing is reclaimed until a later write, which a full disk refuses. A result lasts while it is used, so no time suffices either. Undone. |
| Count at the current cut, and widen | More than a tenth of the window has changed, so the intervals are useless |
| [Hold expired batches for a day](../../decisions/repeated-counting.md#holding-the-batches), up to 256 MiB or half of the remaining window | Kept. An expiry of up to a third of the window no longer ends a result (`ScopeResolutionTest.subsetsAreCountedAfterABulkExpiry`). |

The bug remains for a larger expiry, on an almost full disk, and for a result that is still used a day later. Any hold needs a limit on the disk, so only counting the subsets
ahead would remove it.

`ScopeResolutionTest.subsetsAreCountedAfterTheirBatchesAreReclaimed` is expected to fail; it now expires more than the hold keeps. Its first version did not show the bug: repeated letters
compress, so the expired batches stayed below the retention.
