# O62: a refused fork discards an absent site's vector

**Found by** the independent test of the fix of [O61](o61-fork-beside-absent-site.md). 0.3.0 does not have it.

**How it shows.** A site is down, and a query at a lower threshold gets `RESULT_TOO_LARGE`. A query that had been exact with `allowLag: unreachable` then gets only bounds.

**Cause.** If both do not fit, `MemoryPolicy` evicts the parent for its fork, which is discarded when it exceeds the limit.

**Failed attempt.** Sparing the parent refused lower thresholds that fit, which was O61. In b5bf4d7b, a fork that evicted its parent went into service at once and continued in place. That kept the vector of an
unreachable site, but not of one that had just paused. It was undone with the fixes of O60 and [O73](o73-watch-keeps-obsolete-itemsets.md), which share its code.

**Fix.** The fork remembers the parent that it evicts. When it is about to be discarded, and a site is then unreachable or behind, it goes into service at that parent's support instead. Deciding at the end covers a site that had just paused.

**Cost.** That tier keeps the fork's further itemsets until it is rebuilt. A fork whose sums have failed, or whose leader changes, still loses the vector.

**Test.** `TierMemoryTest.refusedForkKeepsTheVectorOfAnAbsentSite`, which was expected to fail. It now also has a site that is not yet known to be unreachable.
