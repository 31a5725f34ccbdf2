# W47: any absent site disabled the check for lists of items

Found by the independent test of the query API (`down_site_disables_item_list_check`). With a site down, even outside `--sites`, `--exclude tea,jam`
excluded nothing, and `count tea,jam` printed the exact count 0.

**Cause.** The check of W28 counted the whole chain, and took the argument for an item if an absent site might have it.

**Fix.** It counts the command's sites first. An argument whose parts are all items is refused unless a basket is known to have it, or the catalog
has it. If only spaces separate the parts and the count in scope is undecided, it is an item: see [O37](o37-rare-item-names.md).

**Rejected.** Counting only the command's sites would miss `tea,jam` where these have no jam, and refuse a product that only other sites sell, so the
chain is still counted if the scope has a part but not the argument. Passing `--timeout-seconds` to these lookups would let them fail a command that has
`--allow-approximate`; they do not wait for a slow site beyond the slow-site delay.

**Cost.** Up to three requests for such an argument. That second count can still wait about 2 s for a paused site outside the scope. An item with a comma or
semicolon whose parts are items, which is in no catalog and only at an absent site, is refused. A list whose parts are only at absent sites is not detected.

**Test.** `ItemSpellingsTest`.
