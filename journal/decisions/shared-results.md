# Shared results outside the heap

This replaces the retention and sharing of result-delivery.md. All runs were on a 32-core EPYC machine that other jobs kept
at a load average of 30 to 140. Two runs of one build once differed fourfold in throughput, so only runs that were made
at the same time compare well.

## Problem

Each answer had its own sorted table on the heap for 60 s. On a real cluster (4 sites, 4M baskets, a coordinator with 8
processors and a 4 GiB heap, no TLS, `replay --workload peak --compression 60 --duration 30`, one run each):

| | Queries | Refused | p99 | Longest pause | Resident |
|---|---|---|---|---|---|
| 0.1.0 | 2,348 | 10.2% | Infinite | 415 ms | 4.3 GB |
| This design, with the new engine | 6,034 | 0 | 0.41 s | 26 ms | 1.5 GB |

## Design

The engine hands over unsorted counts (`CountSnapshot`) and a threshold. Results are ordered by count, so each threshold
is a prefix of one list, and a lower one appends a band. Rows are packed in blocks of 4,096 outside the heap, at 9.1 bytes
a row. Widening and masking apply when a block is read, so a first answer shares the rows of the exact one. Blocks are
read singly, also from a spill file, so a slow reader pins nothing. A watch stores only its matches: 60 filtered watches
at 60 cuts retain 62 MB just after the last one starts, where 0.1.0 refused all queries.

## Cost of a row

Thread CPU time in ns, the best of eight passes over 818,000 rows of a plan of 1.8M itemsets, both builds at the same time.
A row is 54.5 bytes of JSON.

| Stage | First version | Now | Change |
|---|---|---|---|
| Select and radix sort | 16 | 13 | None |
| Gather the items from the plan | 64 | 44 | Ascend all paths level by level, so that cache misses overlap |
| Pack; unpack | 8; 11 | 8; 9 | None |
| JSON | 108 | 64 | Escaped items in two dense arrays, not one object each |
| Zstandard level 1, to 10.9 bytes | 136 | 129 | None |
| Total | 343 | 267 | |

The library's 129 ns is the floor: 62M rows a second on 8 cores. The analysts' mix has 95,000 rows a query, so without any
sharing the floor permits 650 queries a second and this code 315. `DeliveryLoad`, with TLS and ten cuts a second, saturated
at 286 a second on 7.2 cores. At 105 a second it took 2.9 cores, and its p99 was 70 ms above the engine's time. One result of
3.5M rows took 1.0 to 1.7 s. Followers therefore serve no downloads.

## What failed or was not built

- **Cheaper compression.** Level -1 saved 4% of the time for 15% more bytes, and level -5 17% for 51%. A minimum match of 7
  and a hash table that fits the L1 cache changed nothing.
- **Frames from our own match list** would need no JSON text, at an estimated 60 ns instead of 193. It means a
  hand-written Zstandard encoder, for a target that is met without one.
- **Reusing blocks across cuts.** A batch of 580 baskets changes at least 2.9% of the counts at 0.005%, or 119 rows of every
  block, and moves them. No block survives, so each cut is encoded again, down to the lowest threshold that is downloaded.
- **Serial uncompressed downloads** hold the least memory, but took 171 ms against 63 ms in 0.1.0. They are parallel
  again while the memory budget allows.

## Beyond saturation

Clients take turns, but many analysts may share a token and an address. Large results then fill one queue. With 3
processors, 200 analysts and 30% of the queries at 0.005%, each variant beside a server without a limit:

| Limit on the queue | p50 | p99 | Without: p50 | p99 |
|---|---|---|---|---|
| For large downloads | 5.6 s | 13.9 s | 11.7 s | 39.5 s |
| And a lower one for large answers | 0.47 s | 9.5 s | 11.6 s | 33.7 s |

The first variant spent its cores on storing results whose downloads it then refused: hardly a large one got through.

## The JVM

- **Warm-up.** A follower never runs the loops over rows. In the first 5 s of 40 analysts on a new server, the slowest
  query took 2.3, 1.6 and 2.2 s, and after `DeliveryWarmUp` 1.5, 1.8 and 0.9 s. CPU time fell by 27%.
- **A fixed, pre-touched heap** with huge pages and a 50 ms goal had 16 pauses of 152 ms in total in 33 s, against 123 of 924
  ms from `-Xms64m`. Latency was equal here. The reason for it is the machines of speculation.md, which fault slowly. The
  four options were not measured apart.
- **ZGC** took 4.6 cores against 2.9, with a p99 of 403 ms against 178 (one run).
