# O73: a watch kept a tier of obsolete itemsets in memory

**Found by** the independent test of the fix of [C32](c32-obsolete-itemsets.md).

**How it showed.** Beside one small watch, C32's query got `OVERLOADED` for 160 s. The tier with 1.3 million obsolete itemsets was not rebuilt.

**Cause.** The new build did not fit beside the old tier. Only idle tiers were evicted, and a watch never leaves its tier idle.

**Undone attempt** (b5bf4d7b). A build for which a query waits also evicts a tier in use that it covers, if that tier is due for a rebuild or obsolete itemsets have stopped a step.
It does not while a site is behind the build, or the tier has the vector of an unreachable site.

**Failed attempt.** Evicting only after a stopped step missed forks, which are denied their memory before they meet the limit.

**Why it was undone.** The independent test showed that a fork inherits the evidence that every site answers. Beside a paused site, it evicted a watched tier, and warm queries lost their exact answers.

**Fix.** Only a build from the empty plan, of which every site has counted a step, evicts a largely obsolete tier in use. A fork or a predicted build that needs that memory is replaced by such a cautious build.

**Cost.** That build takes a step for each level, and the evicted tier's other queries wait for it or build their own.

**Tests.** `TierMemoryTest.watchDoesNotKeepObsoleteItemsetsFromBeingEvicted`, in place and with a fork, which was expected to fail. `buildThatAPausedSiteBlocksEvictsNoTierInUse` has the case that undid the first attempt, and failed without the condition on the sites.
