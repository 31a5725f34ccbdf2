# C47: a default query waits if most of its sites are slow

**Found by** seed 1194 of `QueryTerminationTest.everyQueryGetsThePromisedLastLine`, one of 300.

**How it showed.** One of three sites was paused, and the repeat of an exact query got `SITE_UNREACHABLE` instead of an answer that lists it as lagging.

**Cause.** The previous round had dropped the counts of another site. The repeats of that refresh had backed off, so that site stayed slow for 15 s after its fault had ended.
`LagFinder` held no site while at least two, and more than half of the query's sites, were late. By the time only one was, the paused site counted as unreachable.

**Undone attempt** (248f79f0, e1b1fdd9). The rule stands for causes that are not the sites' fault. Each got a check of its own, and otherwise the query held the majority.

| Cause | Check |
|---|---|
| The leader was paused, or its event loop is overloaded | Its searches must have been under 500 ms apart for 1.8 s |
| The replies are in a queue | The number of late sites must not have changed in that time, and each must be slow by the rule for a single site |
| The leader or its only aggregator is cut off | Some site of the query must have answered its probe |
| The work is long: all sites answer their probes and count, or most count a bulk load | The query waits until 1.8 s before its timeout, so a query after a load still includes the load |

Removing the rule was rejected, because a default query after a pause of the leader, or after a large load at all sites, would omit the writes of healthy sites.

**Why it was undone.** The first version lacked the check for a cut-off leader. In its independent test, such a leader listed every healthy site as lagging, and answered with 3,000 of 6,000 baskets.
A second test then cut the leader off from only three of four sites, with the same effect, where the former code fails over and has every write. From the leader, most sites that are silent look like its own broken link.
A wait is better than an answer that omits the writes of healthy sites.

One of its tests also depended on timing: a fault that ended within a round of repeats left one site slow for 2.8 s more, which was rightly listed.

**Fix.** The query sends a converged answer that names the late sites after 1.8 s, and then waits for the exact one ([late-sites.md](../../decisions/late-sites.md)). That answer is marked as approximate, so it is right whichever side has the fault.
A leader that hears no site at all sends none.

**What remains.** The exact answer waits until at most half of the sites are late. The leader alone cannot do better; a second observer could, if sites sent heartbeats to a follower too.

**Cost.** With `stopWhenConverged`, a query right after a long load at most sites ends with bounds at a cut before that load, unless it has `allowLag: none`.

**Test.** `OutdatedCountsTest.twoSlowSitesOfThreeGiveAConvergedAndThenTheExactAnswer`. `twoSlowSitesOfThreeDoNotBlockTheExactAnswer` is expected to fail, and asks for an exact answer while both sites stay slow.
