# W82: `status` counted an infrequent itemset after a site returned

**Found by** the independent test of client histories. 0.3.0 has it too.

**How it showed.** For about a second after a site's return, `frequentSets` had 4 itemsets instead of 3.

**Cause.** `DriftEstimate.getSlack` took an upper bound for the count. The itemset had been added while the site was absent, so only that bound reached the threshold. It was first thought to share the cause of W79, whose fix did not change it.

**Fix.** Only the lower bound proves an itemset frequent.

**Cost.** The set is reported once the site has counted it. **Test.** `OutdatedCountsTest.statusDoesNotCountAnUpperBoundAfterASiteReturns`.
