# S184: an item group reveals the basket of a rare item (fixed)

Found by an independent test with an analyst token. Maker M has milk and an item that is in one basket, and g is the item group of M. {g, beer} has 121 baskets and
{milk, beer} 120, so that basket has beer, although the count of the rare item with beer is masked. Repeating this for each item lists the basket.

It is a difference of two exact answers, like [S6](s4-s6-differences.md), but item groups make it possible for any rare item that shares a catalog value with a few common ones.
A `level` alone shows only the values of that basket's items at that level.

| Option, each judged by reasoning | Outcome |
|---|---|
| Refuse a group that has an item in 1 to 4 baskets | Nearly every maker of a real catalog has one, more so in a narrow scope. The refusal also shows a masked count. |
| Omit the rare items from the group | The answer is no longer the exact count of the group, and the group changes with each batch and scope |
| Refuse a group whose rare items together are in 1 to 4 baskets | The refusal shows a masked count. An item in 100 baskets, 99 of them with milk, still leaves one basket. |
| Permit groups whose items are all common | {p, x} + {q, x} − {p or q, x} is {p, q, x}. Two common items that share one basket list it. |
| Permit unions of whole values of the scope's level | The same subtraction, with values in place of items |
| Refuse unless every combination of a group's items has 0 or 5 baskets | The refusal shows a masked count, and the difference of two permitted scopes has small combinations again |
| Refuse item groups to masked tokens (chosen) | Sound |

A group with two members adds their union to the countable sets, and so their masked intersection. Whether that is small depends on counts of items, on which no refusal may depend.
What remains safe for all data is a group that only renames one item or value, which has no use.

So that an analyst need not become an administrator for item groups, the new role `trusted` has an analyst's access without masks. Issuing it is an explicit decision, and its requests are in the audit log.

The weaker leak of a `level` alone is as old as levels, and is one of the [differences of exact answers](s4-s6-differences.md).
