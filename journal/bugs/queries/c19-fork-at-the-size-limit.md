# C19: a query of some sites looped at the size limit

Found by the independent test of the core. Its script is lost, so the case was rebuilt from the description.

The query's `minCount` 230 became a support by the site's 2,200 verified baskets. The fork had its parent's counts of 1,000 baskets, where
that support is `minCount` 105, and met the limit before its first step. That failure did not rule out 230, so the policy forked the same
parent again. The true result had two itemsets.

A query now examines each failure in its space. If the failed tier lacked writes from before the query, the query withdraws its demand and
refreshes the tiers that a build starts from. Otherwise it takes the tier's basket count, so that it is refused or gets another support.
Either way the next build differs. This is the fault of [C1](c1-outdated-counts.md) without dates.

Three earlier cases passed without the fix. A parent of the same sites was lowered in place, which refreshes it. A fork that needs a step
is refreshed by that step. With `maxLength` 4, the parent had counted all that the fork needed. The loop takes a parent of all sites that
has polled part of a dense bundle for its margin.

Cost: one failed fork and one refresh before the build that succeeds.

Test: `OutdatedCountsTest.siteSetIsAnsweredAlthoughTheCountsOfItsParentExceedTheLimit`.
