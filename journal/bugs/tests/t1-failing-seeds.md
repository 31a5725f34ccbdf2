# T1: seeds that failed

Found by the sixth [fault check](../../measurements/fault-check.md).

## `ItemGroupSearchTest`, seed 8100500

With a site off, `unlistedUpperBound` was 202 where the test allows 168. The bound was sound. A tier of fewer item groups covered the
search, and had no counts of that site. Such a site is bounded by the groups of the tier, and the query's further group was rarer.

A tier with required items or groups that omits an unreachable site now serves only its own scope, so the narrower search gets its own
tier. Applying the query's groups to the wider tier was rejected: the answer also lists itemsets outside those groups, whose intervals would
have become unsound.

Cost: one more build for such a search during an outage. Test: `absentSiteIsBoundedByEveryGroup` keeps the seed, with the same limit.

## `ReplyLogSimulationTest` and `MonotonicCutTest`

The six seeds were not recorded, so 8100000 to 8100005 were run. `MonotonicCutTest` passed with all. The cases of `ReplyLogSimulationTest`
that elect a follower failed with 8100000 (6 cases) and 8100002 (3), as described: "this coordinator does not lead".

The test was wrong. It queried 10 ms after the Raft model had a leader, but the engine leads only once the first entry of the term is
committed, which takes a round trip and two syncs. Until then `UNAVAILABLE` is the documented reply. The test now waits for that, fails
after 50 ms, and sends its query at once. Its assertions are unchanged, and `electedFollowerAnswersAfterItsFirstCommit` keeps both seeds.

## `ClusterSimulationTest`, seed 57 of the outages

This seed began to fail when other fixes changed the random schedule. A converged answer did not list an itemset that the reachable site
made frequent by itself. Its `unlistedUpperBound` was sound.

An absent site's uncounted expiries scale all estimates down. `Approximation.createConverged` retains what was frequent before them, but
looked only at the itemsets that had intervals before the scaling. It now looks at all.

Test: `OutdatedCountsTest.convergedAnswerKeepsAnItemsetDespiteTheUncountedExpiryOfAnAbsentSite`.

Of seeds 0 to 499, seed 398 also failed. A site's nodes restart together with the coordinator, and the only other site is off. The leader
waits for that site. That matches the cost of [W14](../membership/w14-former-host-evidence.md) after a reboot, which the scenario does not allow for.
