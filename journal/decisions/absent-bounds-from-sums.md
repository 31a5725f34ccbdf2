# Absent bounds from the sums

## Problem

A tier could settle a version without a site only after decoding that site's vector: 1 s for 9M itemsets. So the barrier of a deep step waited 3.6 s
longer for each late site, six sites that were off cost the first step of a launch six decodings at the lowest priority, and a snapshot waited for
them all. With multiplied sites, deep queries spent 2.4 to 3.8 s in `answering` during a launch.

## Decision

A site retracts a candidate's excess when it starts to track it. What remains in the excess table on a tracked itemset, its *residual*, is therefore
the absent sites' excess. `AbsentCohorts` groups those sites by version. For each cohort, an itemset's *source* is the itemset itself if it is a
candidate there, and otherwise the source of the operand with the lower residual. The upper bound is the cohorts' quotas plus each distinct source's
residual. The itemset's own residual is a lower bound, unless a decoded site has a part in it.

| Absent site | Bounded from | Why |
|---|---|---|
| Plan above 200,000 itemsets, and the missed steps kept the quota | The sums | Launches and margins. The work is one pass over the added itemsets. |
| Smaller plan | Its vector | That decodes in milliseconds, and also gives the operands' counts as bounds |
| It missed a lower quota | Its vector | In a prototype with six cohorts, 1.5% of the rows of such a lowering were wider than the allowance, against none. Millions of itemsets would also hold the sums for about a second. |
| A missed step expanded an old itemset | Its vector | The sums do not have a cohort's count of a tracked itemset, so only its basket count would bound the joins |
| Its vector is borrowed | That vector | It is not in the sums |

The bounds hold in the third and fourth case too, and `BoundsPropertyTest.boundsFromTheSumsHold` checks them there against brute force.
It fails at its 21st seed if an inherited residual is left out. In 80 runs of the cluster simulation, 341 computations used the sums, 42 of them with several cohorts.

## Gain

| Measure | Vectors | Sums |
|---|---|---|
| Decoded vectors for steps without two sites (`LateSitesTest`) | One for each site | 0 |
| Extra wait of a deep step's barrier, by construction | 3.6 s for each late site | 0 |
| `LaunchTest`, seed 1: old itemsets without a width; median and highest width at `minCount` 386 | 2,710 of 2,710; 8; 8 | The same |

The gain in a deep tier's waits was not measured alone, nor were the widths at 600 sites.

## Wrong turns

- **Each cohort as one large absent site** was the first design. It adds a residual once for each cohort. Three cohorts would triple the surplus of a
  launch's item, which raises the allowed width, which makes the planner poll 10% deeper: a whole margin.
- **Computing the bounds when a step starts,** as is done for vectors, would be unsound. The residuals then still include the present sites, and the
  result is cached by the set of absent sites. Only the decoding starts early.

The followers still decode absent vectors ahead of a failover, which count requests and restricted searches use.
