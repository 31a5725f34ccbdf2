# Dense bundles

Twenty baskets with the same 30 items make 2³⁰ itemsets frequent. A request that matches none of them, or only the first few, was refused as too large ([O132](../bugs/queries/o132-dense-bundles.md)).
`mine` and the cluster also restricted their searches by different filters, each with its own code.

| Option | Outcome |
|---|---|
| Push every filter into every search | Each filter would be a new scope with a cold build, where a warm tier answers in milliseconds today |
| Mine closed itemsets, and expand the matches | Solves it in general, but the border and its caps are defined on all itemsets |
| Restrict further after a refusal (chosen) | An ordinary request is unchanged. One with a bundle first pays for the refusal. |

`RestrictedSearch` in `core` drives both `mine` and the coordinator through up to three stages:

1. `include` and the length, as before.
2. Also the included categories and words, as groups of which a basket needs an item. The excluded items are removed from the baskets, by the scope's item mapping.
3. For `topK`, one length after another. Ties go to the shorter itemset, so the search ends once no match of the current length is above the K-th count.

With `kind` closed or maximal, nothing is removed and no length is tried, because a superset that the filter rejects still decides the kind.
A later stage sends no interim answers if an earlier one has, since its bounds could be wider.

Comparisons and watches have only the first stage. A `topK` whose answer has bounds, because a site is absent, stays refused in the third stage: bounds at one length say nothing about longer itemsets.
