# New popular items

## Problem

In the `growth` workload every site receives four batches of 1% of its window, whose baskets each hold 25 of 1,600 new
items. The target for a warm query meanwhile is 5 s. The full-scale run took 24 s without any growth of the plan.

## Method

`replay --scale full --workload growth` with 40 analysts, and a separate coordinator and driver on two cores. Each figure
is one run on a machine with a load average of 20 to 75. It is the p99 of the new-items phase, which has 500 to 800
queries. One to three results a run were recounted, with no violation.

| Setup | Options | Site cores |
|---|---|---|
| One site | `--sites 1 --baskets 7500000 --duration 120` | One for each copy |
| Six sites | `--sites 6 --baskets 45000000 --duration 150` | Three for each of two processes. One holds primaries with 36M baskets, so it has half the target's cores, and the other's standbys too. |

| Setup | Version | Warm p99, s | At 0.05% | Slowest, s | Site CPU, s |
|---|---|---|---|---|---|
| One site | Before | 19.3 | 0.46 | 22.4 | 94 |
| One site | Surge recount, newest segments, smaller step reports; same kernel | 4.2 | 0.28 | 7.1 | 50 |
| One site | All changes below, and a faster kernel | 1.2 | 0.07 | 1.9 | 31 |
| Six sites | As the second row, with deferred bulk refreshes | 12.4 | 6.2 | 18.1 | 353 |
| Six sites | All changes | 1.0 | 0.16 | 2.1 | 153 |
| Six sites | All changes; seed 77, not tuned on; `--duration 120` | 3.8 | 2.3 | 6.7 | 206 |

The step from 12.4 to 1.0 s flatters the changes. The kernel and the prediction improved in between, and in the earlier run
the cold query ended so late that the standbys were still counting its plan.

## The sketch overflowed

Wrong guess: that counting the batches was the bottleneck. Half of the primary's time went to recounts of the whole plan,
about 15 s each under the profiler, with queries waiting. Once the new items are expanded, one batch raises each of their
1.28M pairs by about 17, against a margin of 106. Collisions in the sketch then produce more suspects than the limit, which
discards all bounds.

New items have the highest ids, so all their candidates lie in their own subtrees. An update now omits the implicit
candidates of *surging* items and recounts those subtrees at the usual watermark. Neither copy then recounted the plan. A
surge recount took about 0.3 s a batch for 7.5M baskets. Keeping these subtrees wholly explicit was rejected by size, at
roughly ten million entries. Ordinary flash-sale batches stay below the rule's threshold, and keep their suspect scans.

## Skipping old segments without an index

A site knows each item's exact count. It reads item histograms from the newest segment backwards until they add up to the
counts of the items that a scan requires, and gives up after an eighth of the window. That needs no memory and nothing in
the checkpoint. The highest dictionary code of each segment would be cheaper, but codes lose their order in a restart.

By itself it hardly helped growth: a step went from 2.5 to 2.3 s. Each step also polled about 2,000 ordinary itemsets that
the batch had moved into the margin, so it needed the whole window.

## No margin after a bulk refresh

Growth for a query now polls only what reaches the lowest threshold that the tier maintains, if the tier has had a bulk
refresh. On one site the first step went from 3,830 itemsets in 2.3 s to 1,600 in 0.37 s, of which the faster kernel explains
a factor below 2. Other growth keeps its margin: without one, every few batches would cause another growth, and each cancels
the background growth that restores the margin.

## Counting a batch three times

Sites refresh independently. One whose refresh was in progress when growth pinned its cut finished it, moved a fork back, and
counted the batch again for the successor. Growth now waits for the bulk refreshes in progress, and the old tier starts no
others, both for at most 4 s. This came from reading the code. A simulation test shows the order; its own gain is unmeasured.

## Threads for the largest site

A scan got the cores divided by the queue length. In a profile of the six sites, a step of 11 s ran mostly on one or two of
three cores, because the site with 21M baskets had one thread. Threads now follow the copy's share of the process's baskets.

A running foreground scan does not preempt background scans to get its other threads. A version that did gave a p99 of 3.7 s
against 3.8 s on seed 77 (0.85 against 2.3 s at 0.05%; slowest 7.9 against 6.7 s). A kernel fix and a concurrent test run
confound that comparison, so it was not kept. It may matter more with 16 copies on 8 cores.

## Omitting more candidates

An update omitted counts up to a quarter of the quota of its baskets, and now up to all of it. `BorderBenchmark --speculated
--days 1`, this change alone, two runs each:

| Inserted | A quarter, ms | All, ms |
|---|---|---|
| 1% | 749, 625 | 495, 480 |
| 3% | 1,072, 1,057 | 576, 415 |
| 6% | 1,575, 1,081 | 836, 804 |

The price is that 1% of the window in one batch raises the watermark by 1% of the quota, so a background recount comes earlier.

## New items in regular batches

`--workload rollout --compression 1200 --idle 15 --duration 120` on one site sends the same items in batches of 580 baskets,
30 hours of them in 90 s. The p99 was 4.9 s, 0.56 s at 0.05%, and the slowest query took 9.8 s. At that rate the items pass
from the growth trigger to the threshold within a second, so background growth cannot stay ahead, and a step with a margin
takes 3 to 6 s on a core that also counts six operations a second. There is no run from before these changes.

## A bug that the property test found

An update could lift the watermark above the quota. The memory limit then dropped a candidate whose excess had been reported,
and the recount that followed reported it again. The coordinator's sum stayed too high, which costs a poll but no wrong answer.
Surge recounts made it appear in 4 of 1,500 seeds.

## Left

- On 96 full-size sites, with 16 copies on each 8-core machine, the p99 was 7.4 s and 3.8 s at 0.05%, so the target is still
  missed where both copies share one core for each 7.5M baskets.
- A refresh reply after such a batch is still about 0.6 MB, or 2.4 s on a 2 Mbit/s link. The one-site and six-site runs had no link limits.
- Each tier counts a batch separately. The small tier overtakes the large one, and its queries were not the slow ones.
- A step that polls even one ordinary itemset reads the whole window.
- A preempted background scan starts again, so a standby that still lacks the plan makes little progress meanwhile.
