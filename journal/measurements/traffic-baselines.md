# Traffic baselines: Count Distribution and FDM

## Problem

Two targets are ratios: 1% of Count Distribution's bytes for each batch, and 1% of the polls that a flash sale adds
under FDM. An estimated or wasteful denominator would make them meaningless, so both baselines really run, and each of
their results is compared with the oracle's.

## Choices that favor the baselines

- Both use `VectorCodec`, with candidates in popularity order. Only payload from the sites is counted: no framing, no
  requests and no broadcast of candidates.
- Count Distribution is incremental. It sends only the counts that changed, and the counts of new candidates are
  reported apart and left out of the ratio.
- FDM sends each count once, to one coordinator. Its added polls are the itemsets that it polls with the sale and did
  not poll without it; each is counted once, although the sale arrives in four batches.

## Results

`TrafficBaselines --sites S --baskets B`, seed 1, 0.05%. Bytes are the mean for one site.

| Sites, baskets | Mean batch | Count Distribution: three batches | Its first count | FDM: polled | Added by the sale | FDM: nominations + polls |
|---|---|---|---|---|---|---|
| 16, 1M | 4.8 | 945; 833; 858 | 606,367 | 48,730 | 3,971 | 23,759 + 18,964 |
| 600, 20M | 2.6 | 447; 578; 554 | 442,628 | 211,735 | 3,656 | 22,935 + 83,446 |
| 4, 30M | 579 | 58,921; 53,107; 51,568 | 2,877,716 | 26,276 | 5,029 | 38,123 + 10,465 |

The last row has full-size sites. A site's bytes depend on its batch and on the candidates, not on the number of sites,
so 54.5 KB extrapolates to full scale, and the target is about 545 bytes. At 600 sites FDM polls 13 times as many
itemsets as are frequent, because one site's noise or regional taste is enough.

## The first engine on the same data

One shared machine, two site processes, no count-ahead, no link limits.

| Measure | `replay` options, with `--lowest-support 0.05%` | Engine | Baseline |
|---|---|---|---|
| Polls added by the sale | `--scale medium --workload sale --compression 1 --duration 24` | 0 | 3,656 |
| Itemsets polled to reach 0.05% | the same run | 38,744 | 211,735 |
| Bytes for each batch | `--sites 4 --baskets 30000000 --analysts 0 --compression 100 --duration 36` | 9,244 | 54,532 |

The last row is 17%, but it does not measure an idle cluster. It began right after a query, while the engine still
refreshed both tiers exactly. `--idle` was added to wait that period out. At commit 48ce697, without drift summaries:

| After the idle period | Bytes for each batch | Share | Is the set current? |
|---|---|---|---|
| No client | 26 | 0.05% | No: the coordinator requests nothing |
| One `watch` at 0.05% | 11,461 | 21% | Yes, by exact refreshes |

The first row looks like a pass and is not one. At that commit the target is missed by a factor of 21.

## What failed

- The first flash sale added 46 polls; see [generator.md](../decisions/generator.md).
- The baselines scan the window once for each level, FDM twice, with the oracle's counter. The largest row takes 25
  CPU minutes. They are baselines for traffic only, and their running time says nothing.
