# Item groups in a scope

## Problem

"What sells with this brand?" needs the brand as one item beside ordinary products or categories. A catalog level replaces every item.

## Design

An item group is an `ItemMapping`, so tiers, lookups and absent sites need nothing new. With `level`, the group overrides some values. Without it, the mapping
*keeps the others*: listing every item as its own value would have sent 100,000 names with each request, and dropped the items that the catalog lacks.
At first such a plan was predicted from the chain's tier, as if no item were replaced. Growth then had to find the group's itemsets with further scans. A first query at 0.05% took 4.6,
5.2 and 5.2 s at a site with 7.5M baskets on one core; with a plan from a sample it takes 3.6, 3.7, 3.9 and 4.5 s. These were two runs with other groups, not alternated. That misses R12's
3 s: one scan of the whole window for a new plan takes about 2.6 s. With `include` of the group it takes 0.9 to 1.3 s.

A group with the name of a catalog item or value is refused. The coordinator cannot know an item that only the baskets have, so one with the group's name counts as a member.

## Disclosure

A group is a union, which no request could count before. With a rare item r and a common one p, the count of {r or p, x} minus that of {p, x} is the baskets with
r and x but not p, exactly, although both terms are large. Over all x, that lists a basket. A group beside `level` does the same: a category minus that category
without the group is the baskets that have only the group's items of it.

| Option | Outcome |
|---|---|
| Each value of a group must be in 5 baskets | Choose a p that 4 of those baskets have |
| Count it as a known difference of exact answers | Those need two itemsets that nearly coincide. This works for any basket with a rare item. |
| Analysts get one value for each group, and no `level` | Built first, in the belief that every count is then that of an itemset at a level. The other items stay items, so it [leaked](../bugs/security/s184-item-group-with-a-rare-item.md). |
| Only unmasked tokens get item groups (chosen) | An analyst needs the role `trusted`, or a catalog level with that grouping |
