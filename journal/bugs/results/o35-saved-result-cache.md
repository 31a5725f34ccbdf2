# O35: one slow download blocked other saved results

Found by the independent test of the query API (`slow_download_blocks_saved_results`), as a regression of [C3](c3-saved-result-listing.md).

**Cause.** Each loaded result with a category filter or a search kept its own catalog, which counts as 37 MB for 92,000 items. The cache refused at once if
leases filled it, with no wait, no share for each client and no abort of a stalled one.

**Fix.** Without a level, a loaded result keeps only which of its items the filter matched. That also holds for older archives, and no format changed. Keeping the
catalog entries of its items was rejected, because a result can name every item. A result that does not fit the cache belongs to its request alone,
and is charged to the heap of running requests, which has those three protections. Charging every lease there would count one result 40 times for 40 readers.

**Cost.** While leases fill the cache, each request loads its result again. A result at a level still keeps that level's values, which name its rows.

**Tests.** `RequestMemoryTest.downloadThatFillsTheCacheDoesNotBlockAnotherSavedResult` and `loadedSavedResultKeepsItsMatchesInsteadOfItsCatalog`.

## Waiting counts

The same test noticed that `/v1/counts` reserved 19 MB for 1,000 itemsets at 600 sites. By the code, a waiting request keeps one `long` for each count, and a second
one only for a lagging site once it ends; the sites' replies are dropped as they are decoded. It now reserves that: 4.8 MB. By arithmetic, 40 such requests
fit a heap of 3.3 GB instead of 12.6 GB. Test: `RequestMemoryTest.countRequestIsChargedForEachItemsetAtEachSite`.
