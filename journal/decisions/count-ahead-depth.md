# The size of the deep plan

## Problem

The deep plan had 9.1M itemsets in the second real day and 10.2M in the third. With one seed on multiplied sites, 0.4.0 had 9.1M and 0.5.0 had 10.7M. Every deep refresh, snapshot and restart pays for that size.

## Cause

No commit. Between those builds `SizeCurve` did not change, and the ladder only gained a limit that does not apply at 600 sites. The real days' plans follow their floors, whatever the build:

| Real day | fc1f1b5 | 27ac8ab | 80d7520b | 753bae85 | bfbadaee |
|---|---|---|---|---|---|
| Floor, % | 0.00155 | 0.00154 | 0.00150 | 0.00148 | 0.00143 |
| Itemsets, millions | 8.50 | 8.50 | 8.96 | 9.09 | 10.16 |

The last rung is where the 0.005% tier's curve, extrapolated, reaches four million frequent itemsets. The curve has 16 buckets an octave. The extrapolation took the size at the next bucket's lowest count, but started at the untracked bound, which is up to 6% lower.
That bound lies anywhere between the tier's floor and its support, so the depth was a sawtooth of it.

With the measured curve of seed 83617, scaled to 4.5 billion baskets, and every bound in that range:

| | Support, % | Floor, % | Frequent itemsets, millions |
|---|---|---|---|
| From the bound | 0.001708 to 0.001778 | 0.00149 to 0.00155 | 4.29 to 4.61 |
| **From the bucket's count** | 0.001774 to 0.001780 | 0.00154 to 0.00155 | 4.28 to 4.31 |

That explains the printed floors of that seed, 0.0015 and 0.0016%, and about 10 of the 17% between its plans. The rest is not traced; the samples of a prediction differ between runs. The real days also had different seeds.

## What the extra itemsets cost and save

70 clones of six real sites with 270M baskets and that seed, one count-ahead for each build, and then 40 s of commits. These are single runs on four shared cores, so no time is reported.

| | Before | After |
|---|---|---|
| Support of the deep tier, % | 0.001706 | 0.001779 |
| Its itemsets | 8,519,000 | 7,763,534 |
| Replies of the whole count-ahead, which the reply log then holds, GB | 0.98 | 0.90 |
| Plans and requests sent to the sites, MB | 331 | 290 |
| Replies in the 40 s, MB | 43 | 42 |
| The leader's workers in those, cores | 0.07 | 0.07 |
| Steps of the deep tier in those | 0 | 0 |

So 9% fewer itemsets save 8% of the stored vectors, and almost nothing of a refresh: its bytes follow the itemsets that a basket has, and the rarest add few.
**The guess that the larger plan explained a quarter more reply bytes in the [release comparison](../measurements/release-comparison.md) was wrong.**

The extra itemsets keep thresholds from 0.00171 to 0.00178% warm, which no workload asks for. They also put a query at 0.002% 17% above the support instead of 12%, and so give its steps a little more warning in a launch. I did not measure that.

## Decision

| Option | Verdict |
|---|---|
| **Start at the bucket's count** | Built. The depth no longer depends on the moment, and the result has 14% of room below its limit instead of 8%. |
| Stop at 0.002% | It would save about a fifth more, but on other data it would be an arbitrary constant, and the lowest queries would be at the tier's support |
| Do not widen a count-ahead's prediction below the floor | By [the earlier table](speculation.md) it saves 7% of the plan, of which the larger repair step would add back about half. Not built. |

The estimate is still 7% low, because the exponent rises with depth. Where the sites' capacity ends the ladder, the plan can therefore exceed it; see [C860](../bugs/coordinators/c860-full-sites-end-the-prediction.md).

## A full day whose ladder ended above 0.002%

At b57f5ebb, count-ahead at 600 real sites ended at 0.00206%, with 6.7M itemsets. The first two queries at 0.002% came in the nightly expiry, and waited 14.7 and 10.4 s in `counting`.

**The sites' capacity ended the ladder.** 20 processes of the fault sites had 5% of a machine, or about 1.6 GiB, from which I compute a capacity of 8,388,608. That leaves 6.8M beside the two smaller tiers. A heap of 1.9 GiB has 10.5M, and the result limit then decides.
0.5.0 ended at the same support on 64 sites. With the sawtooth it could have gone up to 4% deeper by chance, and so just covered 0.002%.

**The queries waited for a fork that took no step.** The tier's margin already covered their threshold. But lowering a large tier by more than 0.4% meant a fork, whose copy of the sums first adds all deferred excesses of the expiry. I infer that from the log, which has no step and no other event for those seconds.
The two plans then exceeded the sites' budget, and the parent was discarded.

A tier now serves a threshold above its current untracked bound in place (`TierPolicyTest.thresholdWithinTheMarginOfADeepTierNeedsNoFork`). **Its gain is not measured.** If the deferred excesses lift the bound to the threshold, the query still waits for them.
