# W143: one stray product removed a level's value from its category

**How it showed.** On Complete Journey, pairs of product types with `--include-category 'SOFT DRINKS'` at 0.5% gave one pair, marked exact. 803 of the 2,378 types span categories.

**Cause.** A value had a category only if all of its items agreed, and the answer did not say that others had been left out.

**Options.** Membership in every category of any item would put a large type into `COUPON/MISC ITEMS` for one product, and make `excludeCategory` remove it. Counting only the value's items
inside the category would need a plan for each filter. So a value has the category of most of its items, where items without one count as a category too. The answer's
`mixedValues` names every value for which that rule decided the filter.

**Limit.** A filter on the download of a result uses the same categories, but has no answer line to name them in. Results that earlier releases saved keep the categories that they stored.

**Result.** That query gives 91 pairs.

**Tests.** `ItemCatalogTest`, and `consistency.test.js` in a browser. The test of O95 asserted that a value split evenly has no category; it now expects the first name, and the catalog of `ResultLabelsTest` has a second item so that its value stays outside `Alcohol`. `pickers.test.js` types `fr`, because `r` now also finds the category of a mixed value.
