# O37: an analyst could not name a rare item with a space

Found by the independent test of the query API (`analyst_cannot_name_rare_item`), as a regression of W28: `milk chocolate`, in 3 baskets, was "not a known item".

**Cause.** The check took the masked lower bound 0 for an absent item.

**Fix.** A code of the catalog is always an item, so a nightly `--exclude` survives a product that runs out. Otherwise an analyst's counts of 0 and of 3 are both
0..4, and the server must not tell them apart. Product names usually have spaces, so such an argument is read as typed, with a warning. Commas and
semicolons between known items are still refused. An option for literal items was rejected: the commands that worked in 0.3.0 lack it.

**Cost.** An analyst's `--exclude "tea jam"` gets that warning instead of the refusal. A rare item such as `rye,jam` needs a catalog entry, or the HTTP API.

**Test.** `ItemSpellingsTest`.
