# O62: a refused fork discards an absent site's vector

**Found by** the independent test of the fix of [O61](bug-o61-fork-beside-absent-site.md). It is open, and 0.3.0 does not have it.

**How it shows.** A site is down, and a query at a lower threshold gets `RESULT_TOO_LARGE`. A query that had been exact with `allowLag: unreachable` then gets only bounds.

**Cause.** If both do not fit, `MemoryPolicy` evicts the parent for its fork, which is discarded when it exceeds the limit.

**Failed attempt.** Sparing the parent refused lower thresholds that fit, which was O61. Lowering the tier in place has not been tried.

**Test.** `TierMemoryTest.refusedForkKeepsTheVectorOfAnAbsentSite` is expected to fail.
