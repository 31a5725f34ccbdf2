# C699: a copy whose disk blocked in `write` was never replaced

**Found by** the independent test of the core.

**How it showed.** With one copy's file system frozen, the site acknowledged no write, although its other copy and its spare were healthy. A disk that blocked in `fsync` was replaced after 6 s.

**Cause.** `TimedDisk` timed only syncs.

**Fix.** Every call that changes the disk counts as running, so one that blocks for 5 s marks the disk as slow. Only a sync ends that state or counts as progress, because a write may reach only the page cache.

**Test.** `TimedDiskTest.writeThatHasNotReturnedMakesTheDiskSlow`.
