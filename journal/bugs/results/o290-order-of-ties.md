# O290: a converged result had two orders (fixed)

Found by the [seventh fault check](../../measurements/fault-check.md#the-seventh-check). No release has trees.

With one site off and another late, the clients' rows of a converged result differed from its NDJSON. All counts and bounds were equal, but rows of one estimate near the threshold were in another order, so a page by `offset` had other rows than the client's table.

**Cause.** A listing's extra rows are those with a width, followed by exact ones, which have lower plan indexes. NDJSON kept that order among ties, and a tree has the plan's order. `TreeResultTest` sorts approximate rows before it compares them.

**Fix.** `CountSnapshot.sortIndexes` breaks ties by plan index, as `selectIndexes` does.

**Test.** `ItemsetListingTest.treeAndTableOrderExtraRowsOfOneEstimateAlike`.
