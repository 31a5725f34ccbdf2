# Rows that are stored when they are read

This changes the retention of shared-results.md. All runs were on a 32-core machine that other jobs kept at the load average
given, so only the counts and the side-by-side runs compare well. None was at full scale. Servers of earlier
runs, idle but for their replayed cuts, were left running beside the later saturated runs, and added to that load.

## Problem

Every answer stored all its rows before its line was written, at 65 ns and 9 bytes a row.

- Nobody downloads the first approximate answer, but it waited for its 700,000 rows.
- One client that asked for 10 rows at 0.005% after each write left 5,014 MB in `results/` within 55 s.
- Each query computed its own approximation. The rows that only the widening lists, 10% of a deep result, were private too.

## Options for retention

| Option | Outcome |
|---|---|
| Keep the snapshot until the rows are read | 14 MB of heap for each cut against 6 MB of rows, and 60 s of cuts must be kept. Not built. |
| Expire unread results early | Breaks the documented 60 s, and checkers download first answers afterwards. Not built. |
| A bitmap and the counts above the threshold | About 3 bytes a row, so the polling client still fills gigabytes. Not built. |
| Bit-packed differences from an earlier snapshot | A few changed counts widen every group of a block. Not built. |
| Varint differences from an earlier snapshot, compressed by zstd | Chosen. Packing is 2.6% of the server's samples and does not delay the line. |

The rows then are only a cache, and are dropped instead of spilled. A packed snapshot keeps its plan and its base on the heap,
so those have a budget, beyond which the rows are stored at once as before.

## Each gain by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Deferred rows | Disk after the polling client's 55 s | 5,014 MB for 754 queries | 0 MB for 813 |
| | `DeliveryLoad`, 105 queries a second, load 35, one run each: p99 of the first answer; of the last byte | 69; 216 ms | 22; 201 ms |
| | The same: spilled; CPU a query | 1,319 MB; 29 ms | 4 MB; 32 ms |
| A listing's threshold is lowered as far as it lists everything | Private rows of a first answer of 780,000, after 14,000 inserts | 76,094 | 0 |
| Shared scaled intervals | Copies of 43 MB for 30 queries after a nightly expiry | 30 | 1 |
| Both, with a pass without unpredictable branches | Thread CPU of an approximation of 1.8M itemsets, best of 30, two runs: warm; after the expiry | 14-15; 26-36 ms | 10-14; 15-21 ms |
| Earliest deadline first within a client | 3 processors beyond saturation, side by side, load 130, two runs: median first answer; last byte | 147-150; 336-342 ms | 40-76; 173-246 ms |
| | The same: p99 of the last byte | 6.6-7.2 s | 6.6-7.0 s |

I expected deferral to save a fifth of the CPU. It saves none in this mix: the first answer usually reads a snapshot whose rows an
exact answer needs anyway, and deferral adds a pass to count the rows (9.5% of the samples) and the packing. Row counts are now
cached for each threshold, and that loop uses one type so that it can be vectorized; that step has no measurement of its own.

## Forty abandoned cold queries

Forty clients lowered to distinct thresholds down to 0.0015% on a coordinator with 2.5 GB. It ran out of heap in both runs. Each
waiting query kept the intersection of its last two answers, a private copy of a plan of 5M itemsets. Sharing does not help, because
queries that arrive at different cuts intersect different snapshots. `ApproximationBudget` now lets only some of them have a later
approximate answer, and the coordinator survived both further runs.

The other clients' p99 at 0.05% still rose from 33 to 127 ms and from 23 to 140 ms (load 50 to 60), so the goal of at most double
is missed. The slowest queries waited 160 to 230 ms in the stage `answering` as the forty arrived; I suspect steps in the warm tier
itself, but did not confirm it. Collection pauses reached 80 to 140 ms. Most garbage came from rows that were stored at once, because plans of 5M
itemsets exceed the packing budget of such a heap.

## Tried and left

- **Removing the backlog limit for large answers,** since they are now cheap to retain. Beyond saturation, side by side, it halved the
  refusals, but the median rose from 0.9-2.0 s to 3.4-3.6 s, and throughput fell by a fifth to a third. The limit stays.
- **Caffeine** admits by frequency, which favours the parts of an old cut. In a replayed trace of the analysts' mix it encoded at most
  0.4% more blocks than exact LRU with a cache of 250 MB, and 4 to 18% more with 42 MB. It replaces the hand-written cache.
- **A new TLS connection for each request** cost 4.5% of the server's samples in handshakes, so nothing was changed for it.
