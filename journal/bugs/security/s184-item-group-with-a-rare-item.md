# S184: an item group reveals the basket of a rare item (open)

Found by an independent test with an analyst token. Maker M has milk and an item that is in one basket, and g is the item group of M. {g, beer} has 121 baskets and
{milk, beer} 120, so that basket has beer, although the count of the rare item with beer is masked. Repeating this for each item lists the basket.

It is a difference of two exact answers, like [S6](s4-s6-differences.md), but item groups make it possible for any rare item that shares a catalog value with a few common ones.
A `level` alone shows only the values of that basket's items at that level.

| Option, each judged by reasoning | Outcome |
|---|---|
| Refuse a group that has an item in 1 to 4 baskets | Nearly every maker of a real catalog has one, more so in a narrow scope. The refusal also shows a masked count. |
| Omit the rare items from the group | The answer is no longer the exact count of the group, and the group changes with each batch and scope |
| Refuse a group whose rare items together are in 1 to 4 baskets | The refusal shows a masked count. An item in 100 baskets, 99 of them with milk, still leaves one basket. |
| Refuse item groups for analysts | Sound, but analysts are their users |

`TagsTest.knownBugItemGroupRevealsNoBasketOfARareItem` is expected to fail.
