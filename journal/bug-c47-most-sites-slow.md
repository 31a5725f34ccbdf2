# C47: a default query waited if most of its sites were slow

**Found by** seed 1194 of `QueryTerminationTest.everyQueryGetsThePromisedLastLine`, one of 300.

**How it showed.** One of three sites was paused, and the repeat of an exact query got `SITE_UNREACHABLE` instead of an answer that lists it as lagging.

**Cause.** The previous round had dropped the counts of another site. The repeats of that refresh had backed off, so that site stayed slow for 15 s after its fault had ended.
`LagFinder` held no site while at least two, and more than half of the query's sites, were late. By the time only one was, the paused site counted as unreachable.

**Fix.** The rule stood for four causes that are not the sites' fault, and each now has a check of its own. Otherwise the query holds the majority.

| Cause | Check |
|---|---|
| The leader was paused, or its event loop is overloaded | Its searches must have been under 500 ms apart for 1.8 s |
| The replies are in a queue | The number of late sites must not have changed in that time, and each must be slow by the rule for a single site |
| The leader or its only aggregator is cut off | Some site of the query must have answered its probe |
| The work is long: all sites answer their probes and count, or most count a bulk load | The query waits until 1.8 s before its timeout, so a query after a load still includes the load |

Removing the rule was rejected, because a default query after a pause of the leader, or after a large load at all sites, would omit the writes of healthy sites.

**Regression of the first version**, from its independent test. It lacked the check for a cut-off leader, which then listed every healthy site as lagging, and answered with 3,000 of 6,000 baskets.
A test that demanded this for sites that are all paused now demands the wait.

**Cost.** Such an answer takes at least 3.6 s, so a shorter `timeoutMs` still ends in `TIMEOUT`. While an aggregator with most sites is paused, a default query can
list them as lagging instead of waiting for the other aggregator. A watch has no timeout, and still waits in the last case.

**Tests.** In `OutdatedCountsTest`, these failed before: `twoSlowSitesOfThreeDoNotBlockTheExactAnswer`, `leaderThatHearsNoSiteHoldsNone` (before the correction) and
`uniformlySlowSitesAreHeldBeforeTheTimeout`. `uniformlySlowQueryIncludesEveryWrite` (warm and cold) and `pauseOfTheLeaderMakesNoSiteLag` pass before and after.

The fault of `uniformlySlowQueryIncludesEveryWrite` first ended after exactly 7 s. A later change of timing put that within a round of repeats: two sites answered after 58 ms, and the third,
which the rule for one slow site then listed, after 2.8 s. The fault now lasts until that round is over, with the same assertions.
