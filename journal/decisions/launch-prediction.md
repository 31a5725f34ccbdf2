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
| A step with only new items' itemsets has no preparation | The sites read only their newest batches for it. A refusal discards the tier, as that of a refresh does, so the step must fit the sites' capacity. |
| Early polls precede a margin | A margin adds ordinary itemsets, and thus a pass over every window |

An item is *new* if it rises and the tier did not track it in its first sample. A new leader thus prepares the steps of items that it found tracked.

## Gain

`LaunchTest.oneRequestToEachSiteTracksANewItemWithItsFutureSupersets` needs one request to each site, and needed six.

`LaunchTest.stepsStayAheadOfTheQueries` has the deep tier's ratios on 12 simulated sites, one off and one slow, with 144 queries in 48 s. Times are
simulated. The four changes were measured only together.

| Seed | Queries that waited for a step: before; after | Slowest of them, s | Polled itemsets |
|---|---|---|---|
| 1 | 11; 5 | 2.5; 2.1 | 280; 1,095 |
| 2 | 9; 3 | 2.6; 0.7 | 199; 882 |
| 3 | 19; 6 | 6.3; 1.8 | 268; 1,067 |

The first version had 6, 13 and 2 on these seeds, and 14 on seed 4, so the schedule matters as much as the seed. What remains is in the first three
seconds. The most popular item is frequent before any step can end, and the first step knows too little of the others. The number of steps stayed at 8 or 9, because
the 1,500 items are named one after another.

## Wrong guesses

- **That an old item's support can stand in for its share.** A batch with only a new item then doubled a dense plan, which was rebuilt, and
  `ReplyLogSizeTest` failed. Shares are now measured for all items, and a prediction adds at most a quarter of the plan.
- **That every rising item needs no preparation.** A flash sale's 100 old items rise too. Their 7,725 itemsets took a pass over every window, for which
  the tier's refreshes waited in a run with multiplied sites.

## Not built

| Design | Why not |
|---|---|
| Mining a sample of the newest batches | It would see a new item's correlations, for one more round trip |
| Shares relative to the most popular new item | They need no second sample, but 1,600 equally popular items would all get the share 1 |
| Tracking all new item names at once | Sites name only the items above their quota |
