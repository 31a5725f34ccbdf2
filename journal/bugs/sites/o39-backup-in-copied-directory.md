# O39: `backup` and `restore` in a copied local directory used the original

**Found by** the independent test of the operator's tools, as a lead from [W8](../loading/w8-moved-directory.md).

**Cause.** A copy's `cluster.json` has the original's paths and ports. The commands that start processes refused that, but these two read or wrote the original's data without a word.

**Fix.** They refuse in the same way, also for a coordinator. **Cost.** None. **Test.** `MembershipCommandsTest.movedClusterKeepsItsDataAndACopyIsRefused`.
