# C17: a query of some sites looped after a bulk load

Found by the independent test of the core. Its script is lost, so the case was rebuilt from the description.

A query of some sites forks a tier of all sites. That parent may lack a bulk load that is small for the chain and large for those sites. The
fork needed no step and went into service with the parent's old counts. The rule "most baskets have changed" discarded it before its first
refresh, and the next decision forked the same parent again.

`BuildHistory` now remembers the backlog with which a tier went into service. Only what is added later can discard it, since a new build
could start with the same backlog. This holds for every kind of fork and build.
[C29](c29-bulk-loads-with-slow-site.md) has since removed the rule, and this record with it.

Cost: such a fork is refreshed over the whole load.

Test: `OutdatedCountsTest.siteSetIsAnsweredAfterABulkLoadThatItsParentLacks`. With 100 baskets a site it passed without the fix: the
minimum quota forced a step, which also refreshed the fork. It now has 1,000.
