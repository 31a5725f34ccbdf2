# C3: one listing of saved results ended each leader in turn

**Found by** the independent test of 0.3.0.

**How it showed.** 400 saved views, each with an `exclude` list of 1 MB that compresses to a few KB, passed the limit of 8 MiB. `GET /v1/saved-results` then
ended every coordinator that answered it, also after restarts.

**Cause.** The listing decoded one document at a time, but `Context.json` built the whole reply as a string, and then as bytes.

**Fix.** `JsonReplies` streams the reply, so a store that is already in this state lists whole. A limit on the decoded bytes was rejected: it would not
help such a store, and would refuse saves that the manual permits.

**Other places where a small stored size hid a large heap.**

| Place | Fix |
|---|---|
| Concurrent listings, reads, saves, deletions and downloads each hold a decoded document | A request reserves 20 bytes for each byte of its largest document, whose size is in the gzip trailer. A listing does so before its first byte, so it is refused and never cut. Reads and deletions now have the limit of 256. |
| Each save decoded every document to find one with the same source | It reads only that field |
| A loaded result stayed for 60 s with its filters, its item names and often a whole catalog. None of that was checked. 60 copies of a result with 50,000 items held 187 MB. | Loaded results are a cache of a sixteenth of the heap, which drops the least recently used. Four load at a time, because their size is unknown before. |
| The cached order of a page kept a dropped result reachable | Its weight includes that result |

Charging loaded results to the budget of filters was the first idea. It is a 64th of the heap and drops nothing, so an analyst could have opened only a few in a minute.

**Cost.** The listing of such a store is still 400 MB long. A download gets `OVERLOADED` while other saved results that are being read fill the cache; with a catalog of 92,000 items,
one with a level or a catalog filter counts as 37 MB.

**Tests.** `RequestMemoryTest.listingHoldsOneDescriptionAtATime` (100 MB held without the fix) and `loadedSavedResultsMakeRoomForEachOther`.
