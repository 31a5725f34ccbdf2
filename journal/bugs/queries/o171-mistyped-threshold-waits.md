# O171: a mistyped threshold waited for the deep tier's slowest site

**Found** in a whole day on multiplied sites, whose only two failures it was. After the nightly expiry, a query at 0.00005% timed out after 30 s, and another was refused after 13 s.

**Cause.** Since [O175](o175-mistyped-threshold-after-expiry.md), such a query waits until the deepest tier has counted the expiry. One site's day has more baskets than that tier's
lowest count, so a single slow or absent site could hold the whole excess, and the query waited for it.

**Fix.** The refusal no longer waits if another extrapolation holds despite the expiry. If the baskets that some tier has yet to expire are at most half of its lowest complete count, they alone
make none of its itemsets, and lower each count by at most that fraction. Its extrapolation is made for a threshold that is higher by the same ratio. The deepest tier's own
counts, from before the expiry, must predict the refusal too.

At 0.05% of 4.5B baskets, the days of about ten average sites may be uncounted. Curves of 800,000 generated baskets, scaled to that size, then extrapolate to 200M itemsets against the limit of 5M.
A query in the middle of the expiry still waits for the other sites' small replies and the next statistics, an estimated 2 to 3 s. The day has not been run again.

**Test.** `TierPolicyTest.smallTierRefusesAMistypedThresholdBesideAnUncountedExpiry` failed with a refresh instead of a refusal.
