# C34: a cache held the values of collected keys

**Found by** `RequestMemoryTest.loadedSavedResultsMakeRoomForEachOther`, which passed within the whole test run and failed in each run of fewer tests: the heap grew by 99 MB, for a limit of 67 MB.

**Cause.** A class histogram had the encoded item names of all 60 results, although most had been evicted. `WeakHashMap` drops the value of a collected key only at its next call,
so no number of collections freed that memory, and no budget counted it.

**Fix.** A `Cleaner` clears the value when its key is collected, for every user of `WeakCache`. It costs one idle thread.

**A failed attempt** let the cleaner call the map's `size`. The new test still failed, probably because the cleaner can run before the map's own reference is enqueued.

**Tests.** `WeakCacheTest.releasesTheValueOfACollectedKeyWithoutAnotherCall`. `RequestMemoryTest` now collects several times before it measures, with unchanged limits.
Without the fix, four collections in 9 s still left 99 MB.
