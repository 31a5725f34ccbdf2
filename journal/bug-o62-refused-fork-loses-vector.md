# O62: a refused fork discarded an absent site's vector

**Found by** the independent test of the fix of [O61](bug-o61-fork-beside-absent-site.md) (`refused_fork_destroys_absent_vector`). 0.3.0 does not have it.

**How it showed.** A site was down, and a query at a lower threshold got `RESULT_TOO_LARGE`. A query that had been exact with `allowLag: unreachable` then got only bounds.

**Cause.** If both do not fit, `MemoryPolicy` evicts the parent for its fork. The fork was discarded when it exceeded the limit.

**Fix.** A build that evicts a tier with such a vector goes into service at that tier's support, and continues as a lowering in place. A tier in service outlasts
a refusal below its support, a denied step and an abandoned query.

**Failed attempt.** Sparing the parent refused lower thresholds that fit, which was O61. Putting the fork into service only when it fails was rejected by reading:
the parent's queries would have no tier meanwhile.

**Cost.** The remaining steps delay the tier's refreshes. After a refusal, the tier keeps the added itemsets until it is rebuilt.

**Limit.** By reading, a tier is still discarded if a reachable site refuses a step that was not prepared, as the fork's first one may be.

**Test.** `TierMemoryTest.refusedForkKeepsTheVectorOfAnAbsentSite`.
