# The generator

## Problem

A full-scale run has 4.5 billion baskets on machines that share no files, and the oracle must see the same baskets
again. The data must be hard enough (17,000 frequent itemsets and a border of 4M at 0.05%; 700,000 and 90M at 0.005%)
for every seed, and not much harder, or the latency targets would describe another problem.

## Design

- **The unit of randomness is one site's 10-minute interval**, and a batch is a range of intervals. Loading a history in
  10-minute batches would take 7.8 million requests; ranges give the same baskets in batches of 80,000.
- **One alias-table draw yields an item or a bundle.** Each region has its own table. Drift moves a draw to a
  neighbouring pattern, so no table is rebuilt over time. That matters at medium scale, where a batch has 3 baskets.
- **Bundle lengths follow the popularity rank, not the seed.** One bundle of 11 items is 2,047 itemsets, so random
  lengths among the popular bundles would dominate the variance at 0.05%.
- **Site sizes are in a low-discrepancy order**, so that a machine with consecutive sites has a load near the mean.

## Calibration

Item weights are `(rank + q)^-a * (1 + h / (rank + r))`. Seed 1, 600 sites, 3M to 7.5M baskets. Borders are pairs only.

| a, q, h, r | Bundle draws | Frequent, border at 0.05% | At 0.005% | Verdict |
|---|---|---|---|---|
| 1.55, 250, 30, 3 | 10% | 19,605; 3.1M | 960,605; 59M | Too few frequent items |
| 1.55, 220, 60, 3 | 10% | 56,469; 2.1M | 3,815,572; 43M | A heavier head multiplies the result and shrinks the border |
| 1.35, 180, 28, 3 | 8.5% | 16,910; 3.3M | 707,336; 93M | Only the border at 0.05% is short |
| 1.58, 750, 100, 3 | 9% | 14,781; 4.7M | 590,406; 102M | A larger q fixes that border |
| 1.55, 750, 198, 8 | 9.7% | 16,038; 4.1M | 686,431; 91M | Slightly easy |
| 1.54, 750, 208, 8 | 10% | see below | | Chosen |

The two borders fix the 2,830th and the 13,400th item, and the
result size depends on the first few dozen, so the head needs parameters of its own.

The chosen constants at 600 sites and 20M baskets. Seeds 101 to 103 were not used for tuning.

| Seed | Frequent at 0.5% | At 0.05% | Border pairs | At 0.005% | Border pairs | Longest itemset |
|---|---|---|---|---|---|---|
| 1 | 451 | 16,741 | 4,034,090 | 720,781 | 89,326,093 | 11 |
| 101 | 451 | 16,182 | 4,094,078 | 707,748 | 90,372,324 | 11 |
| 102 | 464 | 17,312 | 4,076,845 | 733,644 | 89,433,383 | 11 |
| 103 | 458 | 17,763 | 4,116,880 | 721,870 | 90,574,110 | 12 |

For seed 1 the whole border is 4,188,097 at 0.05%. At 0.005% and 7.5M baskets, longer itemsets add 9.2M to 89.5M pairs.
At 0.5% it is about 87,000: the 44,700 infrequent items and 42,000 pairs.

## Speed

One core of a shared EPYC machine generates 4.1M to 5.3M baskets/s, and 2.4M/s with FIMI text. The first measurement
said 0.8M/s and suggested a slow sampler. That run kept all batches in a growing heap; with a fixed small heap the same
code was six times as fast.

## The flash sale was wrong at first

The first sale took 20 rare items, each with probability 1/2, and made 6,200 itemsets locally frequent. FDM added only
46 polls at 16 sites: the items were not *globally* frequent, so their combinations were never candidates. A sale tests
polling only if it hits the border. It now takes 100 globally frequent items with probability 1/4, and FDM adds 3,971.

## The local model

Another generator's data had an equally large result at 0.005%, but a predicted plan of 1.99M itemsets against 1.46M here. A plan
holds the itemsets whose caps sum to the floor. An itemset that is concentrated at a few sites gets there with a fraction of
the threshold's support, because every other site adds its whole quota. The regional model has few such itemsets.

`SiteProfile` adds assortments, preferences and own bundles. I rejected an alias table for each site without building it: 600 of
them take about 400 MB, and a batch at medium scale has three baskets. Every property is a hash of the site and the item instead.

For calibration I imitated the prediction with the oracle: 24 sites with 490,000 baskets each, excesses over 16, and five
standard errors. It gives 1.49M for the regional model, where the engine has 1.46M. Results are from 600 sites and 6M baskets.

| Preferred bundle, unstocked (of 256) | Bundle draws | Seed | At 0.05% | At 0.005% | At 0.002% | Plan |
|---|---|---|---|---|---|---|
| Regional model | 10% | 1 | 16,781 | 723,470 | 3.13M | 1.49M |
| 224, 10 | 10.5% | 1 | 17,119 | 726,583 | 3.22M | 2.64M |
| 128, 20 | 11% | 1 | 17,725 | 752,882 | 3.48M | 2.21M |
| 120, 20 | 10.6% | 1 | 17,496 | 742,875 | 3.50M | 2.15M |
| **112, 13** | 10% | 1 | 16,820 | 710,203 | 3.25M | 1.99M |
| The same, not tuned on | 10% | 101 | 16,302 | 704,398 | 3.25M | 1.90M |
| The same, not tuned on | 10% | 102 | 17,418 | 724,966 | 3.34M | 1.99M |

I expected unstocked members to shrink the result, and raised the share of bundle draws to compensate. The result grew instead,
probably because a basket is filled to its length and so gets more staples. Both models now share one catalog.

On 32 full-size sites with seed 4711, 66bfac3 predicted a plan of 2.36M itemsets. Its count-ahead built one of 1.30M for the
same floor.
