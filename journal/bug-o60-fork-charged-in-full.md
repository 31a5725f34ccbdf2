# O60: a packed process refused a fork for the counts that it shares

**Found by** the independent test of the fix of [C28](bug-c28-large-plan-in-packed-process.md), which caused it (`fork_is_charged_for_shared_counts`).

**How it showed.** With 120 copies in 512 MiB, a query had 524,290 itemsets. A lower threshold with three more got `RESULT_TOO_LARGE`, also 40 s later. Asked first, it was exact.

**Cause.** A fork shares its parent's pages until they change, but is charged in full. The coordinator took the refusal for a property of the baskets, and remembered it for up to an hour.

**Fix.** If a site refuses even the smallest first step of a large fork for which a query waits, the fork is discarded and its parent is lowered in place. A site charges
such a step only for what it adds. A refusal of that step is final.

**Rejected by reading.** Charging nothing for a fork brings C28 back once writes have separated the pages. Evicting the idle parent after a refusal would let each
hopeless query discard a warm tier.

**Cost.** The steps delay the parent's refreshes, and a parent that is refused later keeps the added itemsets until it is rebuilt.

**Limit.** By reading, a fork whose first step fits is still refused if a later one does not fit beside its parent.

**Test.** `PackedProcessTest.tierIsLoweredInPlaceIfItsForkDoesNotFit`. Without its pause for the standby copies it passed before the fix too. It replaces
`PackedCopiesTest.forkWithoutNewItemsetsIsAccepted`, which expected the fix at the site. That test keeps its assertions as `forkIsChargedInFull`.
