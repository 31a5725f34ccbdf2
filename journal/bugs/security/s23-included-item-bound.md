# S23: the bound of an included item revealed its masked count

**Found by** the independent test of the core. 0.3.0 has it too, and [S10](s10-upper-bound.md) had missed it.

**How it showed.** Beside an absent small site, an analyst's queries with `include` had the `unlistedUpperBound` 5, 5, 6, 7 and 8 for items with the counts 0 to 4.

**Cause.** `Approximation` adds the uncounted baskets after its mask, because their number is public. `AbsentItemBounds` had lowered that number to the site's count of the item.

**Fix.** That count is at least 4 in a secured cluster, for required items and for the groups of `search` and categories.

**Cost.** Such a bound is up to 4 higher for each absent site.

**Test.** `DisclosureTest.boundOfAnIncludedItemRevealsNoSmallCountOfAnAbsentSite`.
