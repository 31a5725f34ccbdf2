# Commits of ten baskets

## Problem

Tills commit a few baskets every second, but all measurements had commits of ten minutes. A refresh of ten baskets should cost ten baskets' work.

## Three passes that did not follow the change

`TierBenchmark` now refreshes after commits of ten baskets, at one site of 7.5M baskets.

| Pass | Cause | Change |
|---|---|---|
| Each refresh visited all pages of the counters five times | The memory budget asks for their size | `PagedCounters` keeps it |
| After each commit, the site visited all batches of its window | A group of 256 sequences without small batches counted as half expired, so it was evicted and loaded again | Such a group stays while it has a live batch |
| The leader's cleaner merged a whole vector after every 256 replies, which at 600 commits a second is 2.3 deep vectors a second | The limit on chunks ignored their size | A tail of less than a quarter of the first chunk is merged by itself |

| Thread CPU time in ms, medians of each run | Before | After the first two |
|---|---|---|
| Refresh, 35,000 itemsets | 1.01, 0.90, 1.01 | 1.08, 0.79, 0.90 |
| 1.5M itemsets | 2.16, 1.83, 2.03 | 1.87, 1.47, 1.59 |
| 7M itemsets | 5.18, 3.73, 4.40 | 2.74, 2.24, 2.29 |
| Background work for each commit, the mean | 6.88, 5.72, 7.09 | 0.70, 0.64 |

Some of these runs were concurrent, on a busy machine. A commit of 580 baskets takes 10, 30 and 53 ms, so ten baskets' share is 0.2, 0.5 and 0.9 ms, and about 1 ms of each refresh is still fixed.
The three replies together have about 3 KB.

The third change is not measured in a cluster. In `SiteVectorTest`'s model of 5,000 replies of 1.5 KB on a vector of 9 MB, merges read a third as much or less.

## At 600 sites

One run of the multiplied phase `tills` at 3b0bda34 lasted 40 s, with one coordinator on four cores of a shared machine. The median query took 0.35 s and the p99 1.47 s, against a target of 1 s.
Both deep queries timed out; the run followed an overloaded day, and I did not separate its backlog from the tills' own load. Decoding and adding took 0.15 cores, snapshots 0.26, the event loop 0.52 and the network 0.55.

## What remains

- A change of the quota visits all explicit candidates. At the real rate that happens about once a day for the deep tier.
- A count allocates a few arrays with an element for each item.
- Merging a tail still adds it up in pages that span the plan, once for 256 replies.
