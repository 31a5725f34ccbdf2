# Lowering a threshold

## Problem

On 32 full-size sites, 66bfac3 took 42.2 s from 0.05% to 0.005%, and 80.8 s for the next 20% ([real-day.md](../measurements/real-day.md)). It built
each tier from nothing. [independent-plan-versions.md](independent-plan-versions.md) describes the engine that replaced it, and
[scorecard-0.4.0.md](../measurements/scorecard-0.4.0.md) has its results. Nearly all figures here are single runs, and most changes were measured together.

## Limits

| Case | Lower limit for a site of 7.5M baskets | Measured on 32 sites at 7c90dbe |
|---|---|---|
| Cold, to 0.005% | One scan, 4.4 to 5.2 s, and about 1.8 MB over a 2 Mbit/s link, 7 s. About 12 s in sequence, or 7 s if they overlap. | 37.9 s: 7.1 s to the estimates, 10.5 s for the predicted step, and the rest for 12 repair steps |
| 20% lower | The step names so many prefixes that it costs a whole scan ([small-steps.md](small-steps.md)) | 6.6 s, of which the scan took 5.5 s |

At 4e5e433 they are 29.2 s and 7.8 s. Both times, a background step had already expanded part of the second range.
Neither target is in reach while a step scans on one core and then uploads. Splitting the scan between the two copies, and
uploading in chunks during it, are not built.

## What was tried

| Change | Reason | Result |
|---|---|---|
| Fork the deepest tier, and send only the added counts | No count is sent twice | Kept: 80.8 s became 6.6 s |
| Lower in place | No second set of counters | Kept only up to 50,000 added itemsets. A site has one advance in progress for each tier, so a long step delays every refresh of that tier. |
| Poll and expand in one step | A level costs one round instead of two | Kept; not measured alone |
| Start the repair steps when the fast links have answered | The slow links take most of the main step | Removed. The absent sites' widths hid candidates, so the same levels were repaired again. |
| Predict the supersets of what a repair step polls | A missed pair used to cost one step for each longer itemset | Kept: 12 repair steps became 2 or 3 |
| Prepare a step at the position at which it is taken | Under 20 writes a second, one site took 78 to 102 s cold, against 23 s for 66bfac3. The preparation and the advance named different positions. | Kept, but it is not the whole cause: 59 and 65 s afterwards |
| Poll the pairs of new items early | A launch lifts them over the threshold one after another | Kept; not measured alone |
| Forecast the expiry | Its counts are known a day ahead | Kept: one site's reply fell from 882 to 67 KB ([site-versions.md](site-versions.md)) |

## Wrong guesses

- **Growth would converge under writes.** In a launch, each step found new candidates at a lower level, and a query never finished.
  A tier that repeats a level twice now grows at a fixed cut, and a query fixes its basket count when it begins to wait.
- **The allowance for absent sites should be added to the margin.** Together they polled far below the threshold for nothing.
  The widths now use up the margin first.
- **Count-ahead would follow the heap.** The first real day stopped at 0.005%, because the heap's size never reached the engine's
  settings. The second stopped at 0.0033%, because copies in one process got equal budgets whatever their sizes.
- **A size failure holds for every lower threshold.** Only while the baskets stay. A build at a held cut exceeded the limit after its
  file had expired, and a query on the next file was refused. `PublishedDataTest` found it. The first fix ignored every failure after a 5% expiry,
  so that a hopeless query under steady turnover was never refused. `ClusterOverloadTest` found that.
- **32 sites show what a deep tier costs.** They hide the leader. At 600 sites it spent 2.4 cores on negating forecasts, and the
  expiry of an unused deep tier took the sites' cores and uplinks from the tiers that queries waited for. Both copies counted it,
  because a refresh was repeated at the other copy after 3 s. The expiry's p99 was 18.7 s, against 1.3 s on 32 sites. Sites now negate
  forecasts, deep tiers are refreshed in a lower class, and a bulk refresh stays with the copy that has the forecast.
- **Two collection passes, 10 s apart, outlast any read of a stored vector.** In the real day at 600 sites, the deep tier was discarded
  because a stored entry was gone when its turn in the queue of additions came, probably a forecast that a compaction had replaced.
  A queued read now retains its entries.
- **Count-ahead costs a small cluster nothing.** On one site with 60,000 baskets it counted down to a `minCount` of 30, and
  `LocalityTest` exceeded its 30,000 bytes when it ran slowly enough for that to start. Count-ahead now starts only where the usual threshold is at least 36.
