# Drift summaries

## Problem

With no query running, the set at 0.05% must stay current for 1% of Count Distribution's bytes: 545 for each site and batch
([traffic-baselines.md](../measurements/traffic-baselines.md); measured with the first count codec). The first engine did nothing when idle.
With a watch it refreshed every tier after every commit, for 11,461 bytes.

## Options

1. **Refresh when the set may have changed.** Rejected on paper. About 270 itemsets lie in each 1% around the threshold, so
   the set changes every few batches even in the full chain. Changes of the set must be provable without a refresh.
2. **Exact differences near the threshold, and each site's largest drift for the rest** (the starting design). Rejected on
   paper. A sum of maxima only grows, one promotion widens the interval of a whole class, and the only cure is a refresh. The
   estimate was 135 bytes of headers, 210 for 1,000 near itemsets and 200 for a daily refresh, before any changed excess.
3. **A step for each itemset.** A site reports its change since the tier's cut in whole steps, rounded toward 0. The error
   is below one step for each site however long the summaries run, and a promotion costs only its own itemsets.

Only option 3 was built. A reply is `drift(to) - drift(from)`, a pure function of three positions and the steps. It is an
ordinary pair of vectors, so aggregators needed no change. Excesses are rounded in the same way, with one common step.

All sites use the same steps, because replies could not be added otherwise. The errors of all sites take at most half of an
itemset's certain distance from the threshold, less 0.4% of the threshold. So new steps prove every tracked itemset at the
cut where they were chosen. The 0.4% is an estimate and was not swept.

## Measurements

Real processes without TLS on one heavily loaded machine: two site processes, `--no-count-ahead`, and `replay --analysts 0
--lowest-support 0.05%`. Bytes are all that left the sites except heartbeat messages, divided by the batches. They include
probes, and the framing of heartbeats.

Four full-size sites, loaded for this run (`--sites 4 --baskets 30000000 --compression 700 --duration 470`), from the end of
the active period: 407 batches each, every one an insert and an expiry. That is one whole cycle up to a refresh, and includes
six selections of new steps. The figures are differences of the sites' metrics.

| Bytes for each site and batch | |
|---|---|
| Summaries, including the repeats after new steps | 308 |
| Probes | 55 |
| One refresh of 45 KB | 110 |
| Framing | 22 |
| **Total** | **494, or 0.91% of Count Distribution** |

The margin is thin. The present codec would also shrink the baseline, which was not measured again, and TLS adds its record
overhead to each message.

With 600 packed sites (20M baskets, 2.6 baskets a batch, 40 batches each, `--idle 125`) a batch took 208 bytes: 122 for the
summary and 52 for the probe. No new steps and no refresh were needed. That is 39% of Count Distribution's 526 bytes at that
size, where 1% would be less than a request id. Drift replies still included a position in that run.

**Dependence on chain size (extrapolated).** A step is a distance divided by the number of sites, so it depends on the mean
site size only, and 600 full-size sites should send about as much as 4. Their noise averages out, which should make new steps
rarer; chain-wide promotions move totals equally fast. This was not measured.

**Costs outside the target.** New steps send each site a vector of the plan's size. A count-ahead tier is still refreshed
every six hours, and these runs had none. A site keeps its changes since the tier's cut in memory, at 16 bytes each, outside
its budget for counts.

**A watch saves nothing at 0.05% in this chain.** Its answers carry exact counts, so each change of the set needs a refresh.
On four full-size sites (with inserts only) the set changed 41 times in 67 batches. The watch took about 5,900 bytes a
batch, against 5,550 for a refresh after every commit. It gains where its set is stable, and by leaving the other tiers
alone. Sending changes straight from the summaries, where itemsets near the threshold are exact, would remove the refreshes.

## Second measurement

With the present codec Count Distribution needs only 49,150 bytes (`TrafficBaselines --sites 5 --baskets 37500000 --seed 4242`, mean
of three batches), so the margin was indeed gone. These runs use the same chain, `--idle 130 --compression 700`, and one refresh each.

| Version | Batches | Bytes a summary | All bytes a batch | Of Count Distribution |
|---|---|---|---|---|
| As above | 2,333 | 340 | 492 | 1.00% |
| Round to the nearest of twice the step; removed | 2,043 | 347 | 505 | 1.03% |
| Key a summary by step order instead of plan index | 2,042 | 281 | 442 | 0.90% |

I expected rounding to halve the entries. But its first boundary lies where truncation's does, and most entries probably cross that
one boundary back and forth. Hysteresis would stop that, but a reply would no longer be a function of three positions.

The same cluster gave the exact refresh at 0.05%, as the mean of 60 batches: 2.5, 4.0, 5.9, 8.5 and 11.6 KB for sites of 1.0, 2.1, 4.5,
9.6 and 20.2M baskets. That is 6.5 KB on average, and 7.5 KB interpolated at 7.5M.

## Tests

`ClusterSimulationTest` has a second scenario with only watches, and windows large enough for steps above 1. At random
points it heals all faults, waits, and compares each live watch's last set and each size in the status with the oracle's.
Ignoring the rounding error of counts fails 20 of its 200 seeds. Ignoring that of excesses failed none, so
`DriftSummaryTest` has a case for it.

## What failed

- **A watch could wait forever** (1 of 5,000 seeds). It refreshed only its own tier, while its query waited for a smaller,
  superseded one. It now refreshes those too.
- **A site would have recounted every batch since the tier's cut for each summary.** It dropped recorded changes above a
  quarter of its counters' size, and the counters at 0.05% take only 1 MB. It now keeps them when requests start at the same
  position.
- **The first full-size runs were invalid.** They gave 553 bytes a batch over 340 batches, and 5,550 for an exact refresh. But
  they reused a history that a short replay had loaded in large batches, so most intervals had no expiry. The refresh was
  suspiciously small beside the single-site benchmark, and the log had 362 new operations instead of 680. The 553 had already
  led to two changes: replies omit their position (about 22 bytes), and the refresh comes at 6% of the window instead of 5%.
- The new timing exposed an unrelated fault: a single coordinator that had lost its disk answered from a replaced copy.

## Summaries feed answers

The rounded totals and their errors now form a snapshot with intervals. An idle cluster gives its first answer from that snapshot,
and a watch that accepts proven sets takes its changes from it without a refresh. The bytes of a watched chain have not been
measured again, so the 5,900 a batch above are the last figure.

A watch publishes the summaries' cuts. If a site then fails, its vector in the tier is behind the published cut by its whole backlog,
which widens every interval. A watched tier is therefore refreshed at a smaller backlog than an unwatched one.
