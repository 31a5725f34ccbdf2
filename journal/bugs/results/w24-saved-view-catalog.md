# W24: a saved view followed later catalogs

Found by the independent test of 0.3.0 (`saved_view_follows_later_catalog`). A view with `includeCategory: Fruit` showed another row after a
catalog change, and failed after the category was renamed.

**Cause.** A view is a set of download parameters, and downloads filter with the current catalog.

**Fix.** A save stores which of the result's items each category and search word of the view matches. Downloads of that result use those
matches for these names, and the current catalog for all others. So clients that pass the view's fields, as documented, need no change. Storing the whole
catalog was rejected: it takes up to 4 MiB of the 8 MiB for all descriptions, and would freeze names too. The first version kept a bit set for each
category, which takes categories times items in time and space; an item has one category, so lists of indexes are linear.

**Cost.** Saved results have format 3. A view of 0.3.0 follows the current catalog until it is saved again, because its catalog is gone.

**Test.** `ResultLabelsTest.savedViewKeepsItsRowsAfterACatalogChange`.
