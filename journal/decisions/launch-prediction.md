# Predicting a launch

## Problem

[Early polls](polling-by-rate.md) can add only what some site names, and sites name an itemset at about 65% of the threshold. With multiplied sites, the
0.005% tier met a launch with steps of 1, 2, 2, 4, 6, 8 and 21 itemsets. Each took two round trips and 3 to 15 s, so the queries caught up with
them. One round trip alone would save a third to a half of that. The larger gain is not to need the step.

## Decision

| Change | Why |
|---|---|
| `ItemTrend` measures each item's *share* of the baskets between two samples | The rate over 5 to 10 s understates a launch that began a second ago by as much |
| `NewItemPrediction` adds to each step what will reach the support within 120 s, if a new item is independent of the rest of its basket | The item's subtree repeats the itemsets with a high share, so it keeps the correlations between old items. Whatever it misses is still polled by its excesses. |
| A step with only new items' itemsets has no preparation, if a query waits for it | The sites read only their newest batches for it. A refusal discards the tier, as that of a refresh does, so the step must fit the sites' capacity. |
| Early polls precede a margin | A margin adds ordinary itemsets, and thus a pass over every window |
| No margin step starts while a reachable site lacks the settled version | Its widths raise the bound by up to a tenth. With multiplied sites, five steps of 25,000 itemsets in all followed a step with late sites, probably for that reason. |

[C331](../bugs/coordinators/c331-launch-behind-a-join.md) added that such a step polls nothing else, and replaces a background preparation.

## Which items are new

An item is *new* if it rises and was rare when the tier was built. Until 0.5.0 that meant absent from the leader's first sample, which [a successor forgot](../bugs/coordinators/c861-successor-forgets-a-launch.md).

| Option | Verdict |
|---|---|
| Every rising item | No; see the flash sale below |
| An item whose recent arrivals explain its count | The counts of one moment cannot tell a launch from a sale that has lasted a minute |
| Store the first sample's item count with the tier | It changes a format, and the tiers of 0.5.0 would lack it |
| **The items after the first itemsets that were added under the current quota** | Built. Item ids follow the order of the steps, and every coordinator decodes those from the plan chain. |

An item from a build's repair step also counts as new if it rises. It was at the floor, like an untracked one. A fork with a lower quota, or a rebuild, in the middle of a launch still takes the launch's items for old ones.

## A tier at the sites' capacity

[C860](../bugs/coordinators/c860-full-sites-end-the-prediction.md). `LaunchTest.stepsStayAheadOfTheQueries` with seeds 11, 12 and 13, and temporary switches. In the first three rows the capacity is just below the plan. Each row adds one change.

| | Steps | Polled itemsets | Queries of 144 that waited for a step | Slowest, simulated s |
|---|---|---|---|---|
| Before | 29, 20, 35 | 264, 277, 326 | 4, 11, 5 | 1.1, 1.8, 1.0 |
| The prediction ignores the capacity | 21, 21, 25 | 1,016, 1,238, 1,226 | 4, 4, 7 | 1.1, 0.6, 1.9 |
| No step for a margin that does not fit | 10, 10, 10 | 1,013, 953, 1,021 | 3, 10, 7 | 0.9, 1.9, 1.9 |
| Room for the margin, as with the headroom | 9, 7, 9 | 1,070, 918, 959 | 6, 5, 3 | 1.6, 1.1, 0.8 |

The steps fall to a third. **The simulated waits show no gain**: they are in the launch's first seconds, and no simulated link is too slow for the steps. Of C331's changes, the corrected shares save one step and two waits with seed 11.
The step without other itemsets and the replacement change nothing here, because this launch meets no other growth.

## Gain

In `LaunchTest`, a new item with four supersets takes one step, and took three. The step takes one round trip instead of two when a query waits.

`LaunchTest.stepsStayAheadOfTheQueries` has the deep tier's ratios on 12 simulated sites, one off and one slow, with 144 queries in 48 s. Times are
simulated. The changes were measured only together.

| Seed | Queries that waited for a step: before; after | Slowest of them, s | Polled itemsets |
|---|---|---|---|
| 1 | 11; 7 | 2.5; 2.1 | 280; 956 |
| 2 | 9; 8 | 2.6; 1.0 | 199; 787 |
| 3 | 19; 6 | 6.3; 1.8 | 268; 973 |

Earlier versions had 6, 13 and 2, and 5, 3 and 6, on these seeds, and 14 on seed 4, so the schedule matters as much as the change. The long waits are in the first
three seconds. The most popular item is frequent before any step can end, and the first step knows too little of the others. The number of steps stayed at 8 to 10, because
the 1,500 items are named one after another.

With 600 multiplied sites and one coordinator at 3b0bda34 (one run of a day of 170 s), the 0.005% tier's steps were mostly ahead of its queries. **The deep tier's were not:**
its steps took 12 to 39 s, nearly all at the eight real sites, whose own service times reached 30 s, and its queries timed out. That run does not tell
the instrument's overload from a real site's cost, and R4 was not measured.

## Wrong guesses

- **That an old item's support can stand in for its share.** A batch with only a new item then doubled a dense plan, which was rebuilt, and
  `ReplyLogSizeTest` failed. Shares are now measured for all items, and a prediction adds at most a quarter of the plan.
- **That every rising item needs no preparation.** A flash sale's 100 old items rise too. Their 7,725 itemsets took a pass over every window, for which
  the tier's refreshes waited in a run with multiplied sites.
- **That a new item's scan delays no refresh.** It is short, but runs among the site's other scans. Half of the sites took 0.2 to 3 s for a step of a few itemsets
  in the 0.005% tier, against 0.4 to 0.8 s for the advance after a preparation, and all of the tier's queries waited for that. Background steps are prepared again.

## Not built

| Design | Why not |
|---|---|
| Mining a sample of the newest batches | It would see a new item's correlations, for one more round trip |
| Shares relative to the most popular new item | They need no second sample, but 1,600 equally popular items would all get the share 1 |
| Tracking all new item names at once | Sites name only the items above their quota |
