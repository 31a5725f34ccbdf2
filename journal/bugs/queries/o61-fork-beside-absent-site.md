# O61: with a site down, a lower threshold got `OVERLOADED`

**Found by** the independent test of the fix of O59, which caused it.

**How it showed.** The only tier had 1.3 million itemsets, and one site was down. A lower threshold that needed three more was refused each time.

**Cause.** The fork and its parent did not both fit. The parent was spared for the absent site's vector, although the fork has the same one.

**Fix.** A tier that the growing one covers can be evicted, as before O59. If the fork is later discarded, the vector goes with it.

**Test.** `TierMemoryTest.forkReplacesItsParentBesideAnAbsentSite`.
