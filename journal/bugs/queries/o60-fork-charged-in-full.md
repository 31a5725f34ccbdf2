# O60: a packed process refuses a fork for the counts that it shares

**Found by** the independent test of the fix of [C28](../sites/c28-large-plan-in-packed-process.md), which caused it. It is open.

**How it shows.** With 120 copies in 512 MiB, a query had 524,290 itemsets. A lower threshold with three more got `RESULT_TOO_LARGE`, also 40 s later. Asked first, it was exact.

**Cause.** A fork shares its parent's pages until they change, but is charged in full. The coordinator takes the refusal for a property of the baskets, and remembers it for up to an hour.

**Why it is open.** Two fixes were examined by reading, and neither was built. Charging nothing for a fork brings C28 back once writes have separated the pages. Evicting the
idle parent needs the process's limit at the coordinator, which assumes 1,048,576 itemsets for each copy. The fix of C28 stays, because its crash was worse.

**Failed attempt** (b5bf4d7b, undone). When a site refused a fork's first step, the parent was lowered in place. That answered this query. But the independent test showed that a hopeless
query then filled the process with the warm tier's new itemsets, and the next writes discarded that tier (5 of 8 runs). Another attempt must undo the steps of a refused lowering.

**A third option, by reading.** A fork could share its parent's charge while both are at one position. But the first write then separates them above the limit, and the refused refresh may be the warm tier's.
The [eviction of scoped tiers](../../decisions/site-account.md) does not help, because the parent is active.

**Test.** `PackedCopiesTest.forkWithoutNewItemsetsIsAccepted` is expected to fail.
