# C331: deep queries waited or timed out in a launch that followed a join

**Found** by the developers, in multiplied days of 120 to 130 s. [The first fix](../../decisions/joining-sites.md#a-join-at-the-start-of-a-launch) left waits of 19 s and more with seed 83617.

**How it showed.** Queries below 0.005% stayed in `counting` from the launch's first seconds on. The real days, which have 46 s between the join and the launch, had no such wait.

**Trace.** Three days of 120 s with that seed, on 70 clones of six real sites, with a deep plan of 8.5M itemsets. Temporary logs had each decision and each request of a real site, and from the second day on each task at the sites.
All processes shared four cores, so the order of events counts, and the times do not. Two days had timeouts. The third had fewer analysts' queries beside it, and from the join on no deep query above 3.1 s. This is the second:

| Seconds after the launch | The deep tier | Why it took that long |
|---|---|---|
| -6 to 14 | The step for the joining site, 764 itemsets. The first query needed growth at 6 s. | A tier takes one step at a time. The real site of 16 clones was moving its counts back and forth across a file of 105,000 baskets, for its late clones. |
| 14 to 43 | The launch's first step, 174 itemsets | Clones returned at 16 s. Their real sites rewound over ten commits for them, and the same step for their current clones waited: 22 s, against 0.7 s at a real site without one. |
| 43 to 63 | A step of 5,867 itemsets, in two round trips | 16 of them were of old items. Most were predicted from shares of 45 to 77%, where the true ones were below a tenth. |

**Causes.** One is the benchmark's. A real site has one set of counts, so a late or returning clone delays an eighth of all sites, or more, which no step leaves behind in its first seconds. The short day has that return 20 s after the launch,
and the real one 96 s. The others are the product's, and multiply any slow site's delay:

| Cause | Fix | Test |
|---|---|---|
| A query's step waited for a background preparation, and then for its second round trip | A step for new items replaces a preparation | `LaunchTest.launchDoesNotWaitForThePreparationForAJoiningSite` |
| That step also polled other itemsets between the tier's support and the threshold, so it was prepared and read every window | If only new items' itemsets have reached the threshold, it polls no others | `LaunchTest.stepForANewItemLeavesOutOtherItemsets` |
| The first sample after a join had no rates and no shares | The earlier ones hold until the next sample | `ItemTrendTest.joiningSiteKeepsTheRatesAndStartsNone` |
| A sample during an item's step lacked the sites that had taken it, and the next sample read that as a surge | The item keeps its earlier share | `ItemTrendTest.sampleDuringTheStepForAnItemDoesNotRaiseItsShare` |

Each test failed before its fix. The seeded fault simulations reach the replacement too.

With the fixes, one more such day had no timeout. Its slowest deep queries, of one every 3 s, took 6.6 and 6.3 s. The days above differ more than that among themselves, so this is no measured gain.

**Cost.** A replaced preparation is counted again later, and a join can wait longer for it, within its 30 s. A query that meets a preparation costs the leader one more decision.

**What remains.** A step that some site has taken cannot be replaced. The benchmark's rewinding is unchanged, so a short multiplied day can still show long waits. The day with 600 clones was not repeated.
