# C18: a slow site with a long history blocked a cold query

Found by the independent test of the core. Its script is lost, so the case was rebuilt from the description.

A build does not wait for a site that takes far longer than the others. The backlog of a site without counts was every basket that it had
ever inserted or expired. With a long history that exceeded twice the window, so the new tier was discarded as outdated. That cancelled
the slow site's scan, and each further build did the same.

The backlog of a site without counts is now its window, which is what it scans. The fix of [C17](c17-fork-after-bulk-load.md) also
keeps a new tier from being discarded for a backlog that it started with.

There is no cost. Test: `OutdatedCountsTest.buildWaitsForASlowSiteWithALongHistory` (three builds in 9 s before, now one).
