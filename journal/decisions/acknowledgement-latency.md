# Acknowledgements during a cold query

## Problem

The p99 of a 10-minute batch must stay below 50 ms on a one-core node that is scanning 7.5M baskets. It was 104 to 109 ms
at 10 inserts and 10 expiries a second, and the cold query took 62 s. At 20 a second the query had not ended after 170 s.

Setup: each copy pinned to its own core of a shared 32-core virtual machine (Linux with EEVDF and a 4 ms tick), with the
options of a 4 GiB host; coordinator and client on two other cores; one ext4 disk; no TLS. The processes start just before
the run, so the write path is as cold as it is at one batch in 10 minutes. Writes start on schedule.

```sh
IngestionBenchmark --cluster DIR/cluster.json --rate 10 --supports 5%,0.05%,0.005%
```

## Where the time went

CPU seconds of the primary's threads over the three queries, from `/proc/PID/task/*/schedstat`:

| Threads | Niceness | Before | After |
|---|---|---|---|
| Scans | 10, now 12 | 26.4 | 25.4 |
| JIT compilers | 0; C2 now 5 | 21.7 | 15.5 |
| G1: marking, refinement, pauses | 0; marking now 5 | 8.7, 4.7, 4.9 | 1.4, 0, 1.0 |
| Workers, which count the new batches | 0, now 5 | 10.6 | 5.1 |
| HTTP, event loop, network, disk | 0 | 17.8 for 941 inserts | 10.4 for 558 |

The guess was that scans delay the write. They were the only computation that already yielded. The causes were these:

- G1 marked without end. The free ratios kept the heap 80 to 95% full, and marking starts at 45%. Each of the 128 cycles
  ended with a remark pause of 29 ms, mostly to unload classes and code. Safepoints took 10.9 s of 94 s.
- A pause does not stop the compiler threads, so on one core it lasts up to twice its CPU time.
- An insert and an expiry cost the primary about 18 ms of CPU in cold code, against under 2 ms for an insert in a bulk
  load. They shared the core equally with the compiler, the marking thread and a worker.

`fdatasync` of 12 KB took 1.5 ms, with a p99 of 6 to 14 ms.

## Changes

One run each, cumulative. A run has only about 300 inserts during the query at 0.005%, so its p99 is the fourth slowest.

| Configuration | p50 ms | p99 ms | p99 ms at 0.05% | Query s | Safepoints s |
|---|---|---|---|---|---|
| Before (with a profiler attached) | 28 | 109 | 104 | 62 | 10.9 |
| Marking from 80%, no class unloading, no concurrent refinement; niceness 7 for C2, marking and workers; huge pages | 18 | 59 | 70 | 34 | 2.1 |
| Niceness 5 and 12; no huge pages; no C2 for request plumbing (C2: 17.1 s to 11.8 s) | 16 | 64 | 46 | 31 | 1.7 |
| A short time slice for the request threads | 13 | 43 | 41 | 32 | 1.6 |

The first row overstates the gain: without the profiler and on a quieter machine, the old build had a p99 of 102 ms and
took 39 s. The final build also has a faster kernel and the [memory changes](site-memory.md#turnover). During its query at
0.005%:

| Case | Inserts | p50 ms | p99 ms | Maximum ms | Query s |
|---|---|---|---|---|---|
| Fresh processes, four runs | 203 to 228 each | 11 to 12 | 37, 44, 40, 32 | 69 | 20 to 23 |
| The same at 0.05%, where the p99 is the maximum | 81 to 98 each | 14 to 15 | 42, 37, 50, 47 | 50 | 8 to 10 |
| After a bulk load, at 30 a second | 1,446 | 8 | 33 | 67 | 48 |
| Fresh processes with TLS | 217 | 12 | 46 | 56 | 22 |

**Rare writes to a fresh node still miss the target.** With TLS, one write a second and a new connection for each, the
first 28 took 35 to 114 ms, typically 55 ms, of which the handshake took about 25. Such a node interprets most of the
write path, and at the real rate it does so for days. Compiling that path 30 times as early made it slower.

## Packed processes

Two processes with two cores, a heap of 3 GiB and four copies each; 30M baskets. The coordinator and the client shared those
cores. Only the priorities apply to such processes. One run each:

| Options | p99 ms | Maximum ms | Query s |
|---|---|---|---|
| Default | 49 | 148 | 26 |
| Huge pages | 594 | 894 | 39 |
| Huge pages and a fixed, pretouched heap | 25 | 68 | 23 |
| A pause goal of 20 ms, tenuring threshold 2, no class unloading | 46 | 70 | 30 |

With huge pages and a growing heap, reaching a safepoint took up to 679 ms, so they are not a default. The last options
cut a young pause from about 30 to 13 ms, but were not tried with thousands of sites and are not a default either.

With 96 sites on real machines the p99 was still 112 to 240 ms during scans. That was not reproduced here. Rare writes,
interpreted TLS code on both sides and longer pauses in a heap of 12 GiB are the untested suspects.

## What failed

| Option | Result |
|---|---|
| ZGC with `SoftMaxHeapSize=500m` | Its threads took 15 s, the query had not ended after 63 s, and the p99 at 0.05% was 56 ms. Reaching a safepoint took up to 489 ms. |
| Compiling the request plumbing 20 times as early | The request threads took 8.2 s instead of 10.1 s, and C1 1.6 s more. The p99 was 59 ms against 64. |
| `SCHED_IDLE` for scans | Against a busy loop on both cores, with compiled code, the p99 of 388 inserts was 50 ms at niceness 0, 25 ms at 10, 39 ms with `SCHED_IDLE`, and 21 ms at 10 with short slices; 34 ms on idle cores. The last four are within the noise. `SCHED_IDLE` has a weight of 3 against 1,024, so any other process would starve a query. |
| No class unloading, by itself | Two full collections at startup, when the metaspace reached its initial threshold. `MetaspaceSize` prevents them. |
