# C860: a tier that filled the sites' capacity followed a launch in tiny steps

**Found** by a developer in the leader's logs of 64 full-size sites. 0.5.0 had runs of such steps on the same machines.

**How it showed.** The deep tier took a step of 2 to 144 itemsets about every 2 s for as long as a launch lasted. Deep queries waited up to 19.7 s for the exact counts of a site on 2 Mbit/s, which cannot lag while it lacks a version. I did not separate the steps' part from that of its link.
In the day, the slowest query took 5.4 s, of which 3.8 s were two such steps.

**Cause.** Count-ahead plans to fill the sites' capacity, and its estimate tends to be low. I infer from the floor of 0.0018% and the steps' sizes that this plan was above it; the capacity was not logged. Three rules then added up:

| Rule | Effect | Fix | Test |
|---|---|---|---|
| A prediction had to fit the capacity | None was made, although its itemsets were needed within two minutes anyway | Only the plan limit applies | `LaunchTest.tierFarAboveTheSitesCapacityPredictsSupersets` |
| So had a margin | The bound stayed near the support | A tier in service has an eighth of headroom | `LaunchTest.tierAtTheSitesCapacityStillPollsAMargin` |
| A decision without its margin still took the early polls that were not due | There are always a few, so growth never ended | It takes no step | `StepPlannerTest.marginThatDoesNotFitStartsNoStepForThem` |

A fourth was found by reading: more than 50,000 rising itemsets, as in a sale of popular items, ended the early polls of new items too. Those now go on (`LaunchTest.saleOfALargeBundleDoesNotEndTheEarlyPollsOfANewItem`).
Each test failed before its fix. [Each change's gain](../../decisions/launch-prediction.md#a-tier-at-the-sites-capacity) is simulated.

**Cost.** The margins may take a site's plans an eighth above its capacity. A site with the least heap refuses at its capacity itself, so there a query's unprepared step can discard the tier slightly sooner.
