# The waits in which sites count

## Problem

In a [multiplied day](../measurements/multiplied-day.md), a week's first query took 19 s beside the file load, a query at 0.005% waited 11 s in `counting`, a real site's refresh took 22 s, and
the deep tier's steps in the launch took 12 to 39 s. None had a known cause.

## Method

A temporary log had every site task with its wait, its CPU time and its window scans, and every decision of the leader with its bounds. The runs are single runs of `day:seconds=180` with 600 multiplied sites and seed 1.
That day has the events of the full one in a third of the time. The sites shared their cores with builds, so a scan's wall time was 3 to 10 times its CPU time. **The waits below are a diagnosis, and no figure for R1.**

## Causes

| Wait | Cause | Change | Own gain |
|---|---|---|---|
| A refresh of 22 s in the launch | Copies in one process shared the budget by window size. But the quota grows with the window, so the deep tier has 16 to 19 million explicit candidates at 3M baskets and at 22M. With a second plan version, a small site's watermark rose to its quota, and stayed. Each refresh then scanned the window for 30,000 to 220,000 suspects, and with more it recounted. | Windows count only up to about a million baskets. Other plans no longer take the last margin of a table below a sixteenth of the budget. | The launch's refreshes with a scan for suspects: 77 to 12 CPU seconds. Recounts inside a refresh: 6 to 1. |
| The same, rarely | 262,144 suspects discarded all bounds, 229,000 after the start of a background recount | Four times that limit | Not measured alone |
| The same at the site with the flash sale | The sale's candidates filled the sketch. The surge rule did not apply, because its recount sorted the whole window. | A scan of few items first drops the baskets without them, and the rule applies from an eighth of the occurrences | See below |
| A week: 19 s, or a timeout | A query promoted an idle deep tier's refresh from the background to the *warm* class, because it only cleared that flag. A file's 3.4 MB then held a 2 Mbit/s link for 14 s, before every cold reply. No answer can hold a site that has counted nothing. | A promotion names its class. A short cold step precedes long warm refreshes. | From the median site to the last, in the first step: 10.6, 10.9 and 11.0 s, which was the step's timeout, to 1.2 and 2.0 s |
| `counting` at 0.005%, without any step | The margin of [deferred excesses](deferred-excesses.md) lifted the bound from 0.91 over the support. The query asked for growth, whose decision added them all. | A tier that is not deep defers only while its bound stays below its support. A decision adds them only if they decide it. | Not measured alone. With the others, 8 to 20 s became 1 to 2.3 s. |
| Deep steps of 12 to 39 s | The recounts above. Each step's reply also carried the site's refresh, without the join codec, and compared two whole versions for it. | A site takes the step at its counted position, and then a refresh | With the changes above, the launch's steps took 2 to 9 s, and no query waited a second for one |
| Steps of thousands of ordinary items | The trend took an [added site](joining-sites.md) for a launch, and so it did the arrival of late sites, whose quotas the caps lacked | Neither is a rate | Steps of 3,901, 15,583, 8,327 and 983 early polls no longer occur |
| One late site | A step waited four times the median and 3 s, twice | With a waiting query and at most a twentieth of the baskets late, twice the median and 1 s | `LateSitesTest`, simulated: 6.3 s to below 4.5 s |

What remains of `counting` at 0.005% is a wait for lagging sites under another name. Another tier's answer has published their file, so their widths exceed the margin, and growth has nothing to do.

### The flash sale

`TierBenchmark`: one site of 7.5M baskets, four batches of 18,750, thread CPU time of one run each. All replies have the same sizes.

| Seconds | Before | After |
|---|---|---|
| Deep refreshes | 2.3, 2.7, 4.0, 1.4 | 2.3, 2.1, 2.3, 2.4 |
| Refreshes at 0.005% | 1.0, 1.0, 1.2, 0.5 | 1.2, 1.2, 1.2, 1.2 |
| Recounts in the background | 13.4 | None |
| Most suspects | 140,240 | 16,367 |

The fourth batch is slower now, because it formerly followed the recount. Without idle time for that, the multiplied day's site reached 233,000 suspects.
Counting a batch takes 1.3 s of a deep refresh, and the recount of the sale's rows about 0.8 s. So a step can still wait 2 to 4 s for that one site.

## Wrong guesses

- **That refreshes queue behind steps or forecasts at a site.** The scheduler suspends those as designed. The slow refreshes were slow by their own work.
- **That the order on the uplink does not matter.** An [earlier attempt](../measurements/cold-limits.md#the-order-on-the-uplink-gained-nothing) gained nothing, because the clones had their own copy of that order. Both now use `ReplyOrder`.
- **That a step should always end when a query could answer.** With the short timeout alone, 70 to 160 sites were late after each deep step. Their widths made the next step poll 10% deeper, and no answer could use the version sooner. Hence the limit of a twentieth.

## Not built

| Design | Why not |
|---|---|
| A recount that lowers a watermark once memory is free again | With the last margin kept, a raised watermark costs little |
| A surge rule for a launch's small batches | Its recount grows with all baskets since the launch, at every commit |
| A step beside a site's long refresh | A site has one advance for each tier, which is what makes a reply start where its contribution ends |

## The instrument

A real site computes one reply for each distinct range of its clones, and a forecast for each plan version that a late clone names. In the launch that was 74 CPU seconds of forecasts, where real sites would need 15.
