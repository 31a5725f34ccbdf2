# 0.5.0 against 0.4.0 and the baseline

The [baseline](baseline.md) is d62f816c, 0.4.0 is 6566578f, and bfbadaee has the engine of 0.5.0. The builds alternated, the oldest first, three times each, and a cell has the three runs in order.
Each comparison had an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on a shared host. The two that were checked had no AVX-512 population count.
Nothing was tuned on the seeds, except where noted. [The summary lines](data/release-comparison.txt) are all that was kept of the runs.

## 600 multiplied sites

The [setup of multiplied-day.md](multiplied-day.md), with `measure --seed 83617 --check undisturbed:seconds=35 expiry day:seconds=120`. The baseline has no such benchmark. 0.4.0 downloads NDJSON.
A short day has a five times larger share of its queries in the events, so **this is a comparison and no figure for R1**. None of 56,496 and 56,595 recounted rows was wrong.

| Seconds | 0.4.0 | bfbadaee |
|---|---|---|
| CPU time that the host withheld | 14, 2, 219 | 2, 4, 157 |
| `undisturbed`, about 305 queries: median | 0.29, 0.25, 0.35 | 0.21, 0.21, 0.22 |
| Its p99 | 0.80, 0.85, 1.11 | 0.76, 0.64, 0.64 |
| Its first answer's p99 | 0.23, 0.24, 0.30 | 0.16, 0.17, 0.12 |
| `expiry`, about 295 queries: p99 | 7.4, 6.9, 6.9 | 2.4, 2.7, 4.0 |
| `day`: queries | 958, 961, 793 | 1,162, 1,102, 1,071 |
| Median | 0.84, 0.90, 1.27 | 0.52, 0.56, 0.62 |
| **p99** | **12.1, 10.4, 17.9** | **3.5, 5.5, 7.9** |
| Timeouts; the slowest query without one | 2, 3, 6 | 0, 0, **4**; **25.1, 19.2** |
| p99 after the leader's power loss | 16.0, 10.4, timeout | 2.6, 5.8, 7.9 |
| Answers with a reachable lagging site | 8.6, 9.2, 18.3% | 7.8, 10.7, 10.1% |
| Acknowledgement p99, ms | 58, 668, 103 | 151, 75, 85 |
| Replies until the leader's failure, GB | 4.5, 4.5, 4.4 | **5.6, 5.7, 5.5** |
| Largest disk, GB | 15.8, 16.0, 16.1 | 15.7, 16.1, 16.1 |
| Itemsets in the deep plan, at a floor of 0.0016 and 0.0015% | 9.1M | 10.7M |

**In all three new runs, queries below 0.005% waited 19 s or more in the launch,** also without contention. The slowest of the first two spent 11 and 10 s in `counting`. The cause is not traced.
The short day adds its site 10 s before the launch, and the real one 46 s; the real day's launch had no query above 2.5 s. The next step is to log the deep tier's steps with this seed, on which the wait repeats.
`tills` did not fit the time.

The newer build had the larger deep plan or more reply bytes here, in the [last comparison](#the-last-changes-to-the-tail) and in the third real day. Count-ahead may now go deeper than before, which would cost every deep query. That is untested.

## A small chain

`replay --scale small --seed 64871 --duration 30` on a new cluster from `cluster start --sites 16 --site-processes 4 --no-count-ahead`: 1M baskets and 40 analysts, at 600 times real time, without link limits.
All shared 24 cores. In the first round, the [analyses](#scopes-and-analyses) ran on the other eight. Every answer was checked, without a violation.

| Measure | Baseline | 0.4.0 | bfbadaee |
|---|---|---|---|
| **First query at 0.005%, s** | 15.6, 14.3, 15.5 | 6.5, 5.9, 5.8 | **3.9, 4.5, 3.3** |
| The same on 32 cores, with `--duration 1 --analysts 1` | | 6.8, 6.0, 5.7 | 3.8, 4.1, 4.2 |
| First query at 0.05%, s | 1.8, 1.7, 1.7 | 2.2, 2.2, 2.1 | 2.0, 1.8, 1.6 |
| Warm median, ms | 24, 30, 25 | 31, 28, 25 | 22, 21, 19 |
| **Warm p99 of about 630 queries, ms** | 375, 629, 432 | 503, 371, 321 | **84, 85, 71** |
| Acknowledgement p99, ms | 31, 188, 62 | 34, 29, 27 | 27, 34, 25 |
| Bytes that left the sites in those 30 s, MB | 1.9, 1.9, 1.9 | 3.9, 3.9, 3.9 | 4.0, 4.0, 4.0 |
| Heartbeats, kB | 69, 75, 70 | 201, 194, 197 | 262, 266, 259 |
| Window scans | 274, 265, 274 | 110, 113, 112 | 133, 225, 145 |
| The sites' CPU time, s | 45, 55, 49 | 66, 60, 67 | 61, 61, 50 |
| The coordinator's, s | | 54, 49, 48 | 31, 30, 28 |

Each build used its own `replay` and its clients' default format. So the warm p99 includes the change from NDJSON to trees and their differences: up to the exact line, it is 90 to 114 ms in 0.4.0 and 60 to 66 ms now.

**Worse than 0.4.0:** a third more heartbeat bytes, and more scans in every run. I did not trace either. Both releases send twice the baseline's bytes, and poll 300,000 itemsets where it polls none.

## Loading

`SEED=73019 benchmarks/measure-ingest` on 8 cores, with 7.5M baskets; the nightly file has 83,333. The new build is ede646eb. Every load reported the expected counts.

| Load | Wall, s: 0.4.0 | New | CPU, s: 0.4.0 | New | Peak, MiB: 0.4.0 | New |
|---|---|---|---|---|---|---|
| Without ids, first | 7.9, 7.7, 8.4 | 7.0, 8.4, 7.4 | 11.1, 11.2, 12.2 | 10.0, 13.2, 10.4 | 1989, 1980, 1997 | 1378, 1359, 1364 |
| Without ids, repeat | 3.6, 3.4, 3.4 | 3.3, 3.8, 3.3 | 7.6, 6.8, 7.0 | 6.0, 6.9, 6.1 | 735, 714, 727 | 648, 640, 628 |
| With ids, first | 61.0, 62.4, 55.6 | 51.5, 57.4, 47.8 | 63.9, 64.3, 58.3 | 62.4, 68.9, 57.9 | 5170, 5310, 5312 | 3644, 3675, 3762 |
| With ids, repeat | 48.2, 62.7, 48.4 | 47.4, 57.7, 46.9 | 53.5, 69.7, 54.1 | 58.7, 70.2, 57.7 | 2692, 4112, 2680 | **3677, 3620, 3759** |
| Nightly, on a full window | 2.4, 2.5, 2.5 | 2.0, 2.2, 2.0 | 5.3, 5.8, 5.8 | 4.4, 4.9, 4.3 | 583, 581, 587 | 351, 349, 360 |
| Nightly, on an empty one | 2.7, 3.5, 2.6 | 2.4, 2.7, 2.4 | 5.0, 6.1, 5.1 | 4.3, 4.8, 4.3 | 585, 567, 588 | 354, 357, 362 |

A first load is no slower and takes 30% less memory, and a nightly file costs no more on a full window. **The repeat with ids peaks 1 GiB higher in two of three pairs,** though below the first load of 0.4.0.
A peak shows what the collector took, not the smallest heap that works ([ingest-cost.md](ingest-cost.md)). In the second pair the host withheld 12 to 14 s of CPU time from each run.

## Acknowledgements and probes

`SEED=73019 benchmarks/measure-latency LAUNCHER DIRECTORY 1200` on 16 cores, after each run above: one client on loopback, with 1,200 batches of 580 baskets and 3,600 queries after as many to warm up.
The query has an empty result, so it takes one probe and one HTTP request.

| Milliseconds | Pair: 0.4.0 | ede646eb | With a spare: 0.4.0 | ede646eb |
|---|---|---|---|---|
| Acknowledgement, median | 5.4, 5.5, 4.9 | 4.5, 4.7, 4.5 | 5.0, 5.7, 4.3 | 4.9, 6.1, 4.5 |
| Acknowledgement, p99 | 11.7, 12.3, 11.9 | 10.0, 10.6, 10.1 | 11.3, 12.4, 10.8 | 10.7, 12.6, 9.8 |
| Query, median | 1.16, 1.96, 1.04 | 1.27, 1.14, 1.34 | 1.54, 1.93, 1.23 | **1.82, 1.92, 1.69** |
| Query, p99 | 7.1, 7.2, 6.2 | 5.0, 4.2, 5.0 | 8.4, 7.6, 6.5 | 5.1, 5.3, 4.9 |

One p99 of twelve is worse, by 0.3 ms. **With a spare, the median query is 0.3 to 0.5 ms slower in two rounds of three.** That fits the round trip in which a copy
[confirms its epoch](../decisions/site-epochs.md) inside the site, and is 1 to 2% of the fastest uplink's. Without a spare it is 0.1 and 0.3 ms slower in those two.

## Scopes and analyses

**One run** of `SEED=73019 benchmarks/measure-analyses` at bfbadaee: one site with 7.5M baskets, each process on its own core with a heap of 2 GiB, just restarted. 40 analysts queried down to 0.05% beside the scopes.
The oracle checked 315 whole results, without a violation.

| Request | First, s | Repeat, s |
|---|---|---|
| Saturdays | 1.9 | 0.02 |
| A segment, the first scope with a tag | **5.1** | 0.03 |
| Three hours | 1.0 | 0.03 |
| A trend over 91 days, unchecked; by segment | 0.39; 1.2 | |
| Values of 20,000 itemsets | 8.0 | |
| Counts of an item group; the adjusted lift of 1,000 rules | 0.95; 1.2 | |

Eight other runs hung before their first request. The script had restored an old copy of both disks, and I infer that the site refused those, as it should. The script now loads the site each time.

## The last changes to the tail

ede646eb against 246358e3, which adds the fixes of C330 and C331 and the faster [candidate search](../decisions/candidate-search.md), on [multiplied sites](multiplied-day.md): `measure --check undisturbed:seconds=20 day:seconds=130`.
Seed 52711 is the one that had shown timeouts after the added site. None of 94,626 recounted rows was wrong.

| The day; seconds | ede646eb | 246358e3 |
|---|---|---|
| CPU time that the host withheld | 66, 2, 3 | 112, 3, 1 |
| Median | 0.53, 0.47, 0.48 | 0.67, 0.52, 0.52 |
| p99 | 5.15, 2.49, 3.06 | 5.86, 2.78, 3.18 |
| Slowest | 14.1, 5.5, 6.2 | **Timeout**, 5.8, 5.6 |
| Queries above 2 s, with `undisturbed` | 87, 45, 52 | 120, 63, 47 |
| p99 after the leader's power loss | 2.1, 2.0, 2.3 | 4.4, 1.9, 1.8 |
| Replies until then, GB | 4.8, 4.9, 4.6 | 4.8, 5.4, 5.4 |
| Largest disk, GB | 13.9, 13.9, 13.6 | 14.7, 14.7, 14.6 |

**These changes show no gain, and the median and p99 are worse in all three pairs.** Each build starts from its own count-ahead, and the bytes suggest that the new one got a larger deep plan. I did not record the plans' sizes, so that is an inference.

**The timeout in the launch remains.** It was a query at 0.002%, while the host took up to 3.6 cores. The deep tier's steps ended 13, 20, 26 and 38 s after the site had joined.
So C331 was not its only cause. The four runs without contention had no such wait, but [another seed](#600-multiplied-sites) has.
