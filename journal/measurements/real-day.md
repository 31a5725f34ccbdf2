# The real day, and its baseline

## Problem

The old workloads measure a cluster whose sites are all up and whose plan stands still. The targets R1 to R12 are about the
other hours. [docs/workloads.md](../../benchmarks/README.md#target-workloads) describes the workloads that measure them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| One run or several | Read R2 to R12 from phases of the day; a workload for each | One for each. A p99 needs 1,000 queries, or 100 s, and the events of a day overlap. `--outage` combines with them, which gives R7. |
| Who injects faults | The operator, at agreed times; `replay` on each host | `replay`. Each host derives the same schedule from the scenario and acts on its own processes, so one implementation serves one machine and many. |
| Power loss | Kill; pause and then kill | A kill closes connections, so peers would notice at once. A pause makes them time out. |
| Nightly expiry | Move the clocks; send the expiries | Sent, spread over the 5 s of the automatic window's check. An engine that prepares for midnight cannot profit from that, hence `--automatic-expiry`, which has not been run. |
| A site added | New nodes; retire one and add it again | The latter can be repeated on one load. It is optimistic if the site still has counts on its disk. |
| Refusals | The client retries `OVERLOADED` | That would hide them in the latency, so a listener ends the query. |
| 400 analysts | Keep every answer | Lines with 1,000 itemsets would fill the heap. Only the sample keeps itemsets; other downloads pass through one buffer. |

A site that is off receives no baskets, and its writer catches up after its return. So the time to the exact answer after a return
covers the catch-up in plan version, but not a backlog that was acknowledged during a partition.

## 66bfac3

Seed 4711 of the local model, which nothing was tuned on: 32 sites and 240M baskets on four virtual machines with 8 AMD EPYC
cores (AVX-512) and 32 GiB, so both copies share one core for each 7.5M baskets. Three coordinators and the analysts have one such
machine each. TLS, and the settings and JVM options of `cluster init`, except that a host's site heap is divided by copies. The
sites of a host share a process, apart from the six smallest. Links are emulated without loss: 22 sites at 50 Mbit/s, 8 at 10 and 2
at 2. The network below them is tunnelled, with an MTU of 60,000. Each row is one run; the reports are `data/targets-66bfac3-*.txt`.

| Target | Workload | Time compression | Queries | Result |
|---|---|---|---|---|
| R1 | `day`, timeout 30 s | 150 | 2,211 | Infinite: 21% timed out |
| R2 | `steady` | 10 | 1,066 | p99 0.47 s; first answer 0.24 s |
| R3 | `expiry` | 10 | 1,031 | p99 3.7 s; slowest 7.3 s |
| R4 | `launch` | 150 | 1,204 | p99 1.13 s; slowest 2.3 s |
| R5 | `lowering` | 10 | 1 | 80.8 s |
| R6 | `lowering` | 10 | 1 | 42.2 s; 90% precision and recall at 7.0 s |
| R7 | `lowering --outage`, timeout 85 s | 10 | 2 | Both timed out without a scan. Other queries, at 0.05% and above with `allowLag: unreachable`, had a p99 of 0.24 s. |
| R8 | End of `day` | 150 | 2 | No final answer. `unlistedUpperBound` is 7 times `minCount` at 0.05% and 80 times at 0.005%; no new item is listed. |
| R9 | `peak`, 45 s | 10 | 3,188 | p90 8.2 s, p99 16.4 s; 0.4% refused; no leader change |
| R11 | `steady` | | | Floor 0.00435%, with 1.30M itemsets |

- Every write and cut was checked. Results were recounted in `lowering`, `expiry` and `launch` (the largest of each) and in `day`
  (three approximate ones). There was no violation.
- In the day, every query below the floor timed out. The others had a p99 of 1.0 s at first, 8.4 s in the nightly expiry, 2.2 s with the slow
  site and 4.3 s around the dead copy. From the added site on, queries at 0.05% timed out too. The waiting query was exact 6.2 s
  after the absent sites were restarted.
- Count-ahead took 62 s, about 37 core-seconds and 3.4 MB a site. In the 30 s after it, a batch cost 55 KB. The CPU figure of
  that phase, 1.7 s a batch, is from 16 batches and includes the idle cost of all processes.
- The acknowledgement p99 was 38 ms over the day's 4,446 batches, 71 ms over 963 in the launch, and the slowest of 81 during the
  lowerings took 368 ms.
- With 400 analysts the driver used 2.4 of its 8 cores, and the coordinators 5.6. Almost the whole wait preceded the first line.

R5 and R6 are close to the 82 s and 52 s known from 600 sites and other data. R2 to R4 are 2.6 to 5.7 times lower than there, so
32 sites flatter those three, or my launch is milder.

## What the first runs found

- On the new engine, two watches made the driver use four cores. I suspected the driver. The coordinator was sending 100,000
  heartbeat lines a second, because writing a line did not restart the heartbeat timer. The driver's CPU column showed it.
- The day reported a recall of 99.5% for a query at 0.002% that never finished. The sampled check measures accuracy against
  its sample, which has the frequent itemsets only if the query ended exact. It now reports none otherwise.
- A mistyped threshold that was refused before any answer crashed the report.
