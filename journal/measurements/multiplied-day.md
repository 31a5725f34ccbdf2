# The real day on multiplied sites

10 real sites stood for 600 with 4.6B baskets, at 150 times real time, with TLS and emulated links without loss. Three coordinators had four
pinned cores and 16 GiB of heap each, on one otherwise idle virtual machine with 32 AMD EPYC cores, which also had their one disk.
[docs/multiplied-sites.md](../../benchmarks/README.md#multiplied-sites) describes the benchmark. Only the summaries of these runs were kept.

The full day at 3c3bf3f2 had a p99 of 4.28 s and a maximum of 14.9 s. [waits.md](waits.md) has later days on real sites.

**The runs of 3b0bda34 and 4582d47b lack the join codec.** The multiplier dropped the plans that it needs for it until cf320f84, so a large site on a slow link
sent about twice the bytes of a real one.

## b8a9c203 against 9ad6a60e

Seed 52711, which nothing was tuned on; three alternating runs of `measure --check undisturbed:seconds=20 day:seconds=130`, without a profile. The old build had the multiplier's fix 3fb01a90 too.
A short day has more of its queries in the events, so this is a comparison and no figure for R1. It shows all changes together.

| Run by run; seconds | b8a9c203 | 9ad6a60e |
|---|---|---|
| Queries | 1,107, 1,028, 1,084 | 1,240, 1,219, 1,200 |
| Median | 0.64, 0.85, 0.66 | 0.49, 0.50, 0.51 |
| **p99** | **9.0, 11.4, 8.4** | **2.8, 3.0, 3.9** |
| Timeouts | 1, 1, 3 | 0, **1, 1** |
| p99 after the leader's power loss | 9.7, 4.2, 7.8 | 1.9, 2.0, 3.0 |
| Answers with a reachable lagging site | 10.2, 9.4, 8.0% | 7.0, 7.4, 8.6% |
| Leader's cores until its failure | 3.8, 3.9, 3.8 | 3.6, 3.7, 3.8 |
| Largest disk, GB | 15.6, 17.3, 15.4 | 14.4, 14.6, 14.6 |
| Acknowledgement p99, ms | 139, 98, 116 | 62, 77, **301** |
| `undisturbed`, p99 of about 190 queries | 0.91, 0.72, 1.05 | 0.61, 0.71, 1.05 |

None of 65,209 and 50,818 recounted rows was wrong.

**Both timeouts of the new build were sent in the phase of the added site, and ended in `counting`.** The old build's were in the launch and the file load. They were not traced.
[The probable cause](../decisions/joining-sites.md#a-join-at-the-start-of-a-launch) is a join that disabled the launch's prediction.

## The full day at 3c3bf3f2

One run of `measure --check undisturbed:seconds=25 day`, with seed 61253, which nothing was tuned on.

| Queries | Count | Median | p90 | p99 | Slowest | Lagging | Above 2 s, by longest stage |
|---|---|---|---|---|---|---|---|
| All | 5,550 | 0.45 | 1.56 | 4.28 | 14.9 | 6.1% | 155 refreshing, 91 answering, 32 counting, 3 probing, 1 retrying |
| 0.05% and above | 2,491 | 0.32 | 0.67 | 1.86 | 4.5 | 2.7% | |
| Down to 0.005% | 2,665 | 0.62 | 1.71 | 4.64 | 13.5 | 6.2% | |
| Below 0.005% | 200 | 2.10 | 3.20 | 11.38 | 14.9 | 48% | |
| Start | 247 | 0.46 | 1.18 | 2.05 | 4.3 | 0.4% | 3 counting |
| Expiry | 341 | 0.54 | 2.14 | 3.75 | 6.9 | 4.4% | 21 refreshing, 16 answering, 1 counting |
| File load | 412 | 0.47 | 1.95 | 6.01 | 13.5 | 11% | 31 refreshing, 5 answering, 2 counting |
| Slow site | 364 | 1.61 | 1.86 | 2.01 | 2.4 | 39% | 3 probing, 1 refreshing |
| Dead copy | 287 | 0.36 | 0.73 | 2.23 | 2.9 | 1.7% | 3 refreshing |
| Sites return | 428 | 0.40 | 0.89 | 3.10 | 4.4 | 6.1% | 16 refreshing, 2 answering |
| Added site | 434 | 0.35 | 0.80 | 2.03 | 3.4 | 0.7% | 5 refreshing |
| Launch and sale | 923 | 0.37 | 0.91 | 1.80 | 4.6 | 0.7% | 4 refreshing, 1 answering |
| Launch, sites return | 700 | 0.38 | 0.83 | 2.09 | 3.1 | 2.4% | 8 refreshing |
| Peak | 413 | 0.47 | 1.00 | 2.72 | 14.9 | 4.4% | 21 refreshing, 1 retrying |
| Leader's power loss, 58 s | 739 | 0.64 | 3.55 | 6.75 | 13.7 | 7.0% | 67 answering, 34 refreshing, 26 counting |
| After the peak | 262 | 0.46 | 0.93 | 2.69 | 3.1 | 3.1% | 11 refreshing |

No query failed, and none of 43,842 rows was wrong. The leader used 3.4 cores, and its successor 3.7. The disk reached 16.9 GB, and the acknowledgement p99 was 42 ms.

**It is worse than the 2.93 s of 3b0bda34 below.** The seed differs too, and its deep tier has 10.2M itemsets instead of 8.9M, so a regression is neither shown nor excluded.
A real site's slowest refresh took 22 s, which makes all its clones lag and may have added to the tail.

282 queries took over 2 s, and a p99 of 2 s allows 55. The next steps, by size:

1. The leader's power loss has 127. The first queries wait 4 to 6 s in `counting`, and later ones 3 to 10 s in `answering` at the saturated successor.
   A deep query that was in progress spent 6.5 s retrying.
2. Deep queries have a median of 2.1 s. Half still wait for a slow link until it may lag, and then need 0.3 to 1 s for the answer and its download.
3. The expiry and the file load have 38 each. One query at 0.005% waited 11 s in `counting` beside the file load.

The leader also changed once, 7 s after the restart and before any phase. The cause is unknown.

## 6566578f against 4582d47b

Seed 90417, which nothing was tuned on; three alternating runs of `measure --check undisturbed:seconds=20 day:seconds=120`, each from a snapshot.
A longer day did not fit the time. In 120 s the same events hold a five times larger share of the queries and the launch is a fifth as large,
so **this is a comparison and no figure for R1**. 6566578f sent fewer than the 1,000 queries that a p99 needs, and downloaded NDJSON; 4582d47b used `format=tree`.

| Run by run; seconds | 6566578f | 4582d47b |
|---|---|---|
| Queries | 735, 890, 889 | 1,048, 1,057, 1,082 |
| Median | 1.27, 1.01, 0.96 | 0.75, 0.71, 0.66 |
| p90 | 6.86, 3.76, 4.25 | 2.08, 2.08, 1.95 |
| **p99** | **30.4, 13.2, 23.8** | **5.5, 5.1, 4.4** |
| Timeouts | 6, 0, 4 | 0, 0, 0 |
| Mistyped thresholds refused after more than 3 s | 1, 0, 1 | 1, 2, 0 |
| Slowest answered query that the summaries show | 30.4, 28.8, 25.6 | 29.3, 16.1, 8.0 |
| Median below 0.005% | Timeout, 10.6, 22.0 | 2.6, 2.7, 2.4 |
| Slowest in the expiry's 8 s | 15.6, 10.6, 9.8 | 3.5, 2.7, 2.3 |
| Slowest in the 12 s after the leader's power loss | 30.3, 9.4, 16.7 | 4.0, 5.0, 5.8 |
| Answers with a reachable lagging site | 18.8, 12.0, 13.0% | 10.0, 7.8, 8.7% |
| Leader's cores until its failure | 3.9, 3.9, 3.9 | 3.8, 3.8, 3.7 |
| Largest disk, GB | 13.6, 14.2, 14.0 | **15.0, 15.1, 13.9** |
| Acknowledgement p99, ms | 67, 93, 108 | 82, 56, **202** |
| `undisturbed`, p99 of about 185 queries just after a restart | 1.36, 1.00, 0.87 | 0.75, 0.91, 0.63 |

None of 33,704 and 33,870 recounted rows was wrong. The real sites' steps and refreshes took at most 10 s, and sums of refreshes 13 s.

## The full day at 3b0bda34

One run of `measure --check undisturbed:seconds=25 day`, with seed 1, which the development used. 6566578f has no run of this length.

| Queries | Count | Median | p90 | p99 | Slowest | Lagging | Above 2 s, by longest stage |
|---|---|---|---|---|---|---|---|
| All | 5,623 | 0.45 | 1.55 | 2.93 | 2 failed | 5.5% | |
| 0.05% and above | 2,558 | 0.28 | 0.73 | 1.89 | 4.3 | 2.0% | |
| Down to 0.005% | 2,681 | 0.66 | 1.54 | 2.79 | 5.8 | 4.6% | |
| Below 0.005% | 195 | 2.05 | 2.54 | 8.94 | 9.5 | 63% | |
| Start | 243 | 0.64 | 2.03 | 4.81 | 7.5 | 1.6% | 16 answering, 4 counting, 5 refreshing |
| Expiry | 332 | 0.53 | 1.88 | 5.05 | Failed | 5.7% | 23 refreshing, 6 answering, and a few others |
| File load | 429 | 0.43 | 1.31 | 2.52 | Failed | 7.2% | 18 refreshing |
| Slow site | 369 | 1.49 | 1.88 | 2.21 | 2.5 | 36% | 9 probing, 1 refreshing |
| Dead copy | 263 | 0.38 | 0.84 | 2.04 | 2.2 | 1.9% | 3 refreshing |
| Sites return | 445 | 0.35 | 0.85 | 2.18 | 2.5 | 3.8% | 10 refreshing |
| Added site | 433 | 0.37 | 0.99 | 2.02 | 8.8 | 0.5% | 4 refreshing, 1 counting |
| Launch and sale | 870 | 0.39 | 0.97 | 2.11 | 2.8 | 2.2% | 15 refreshing |
| Launch, sites return | 666 | 0.41 | 1.22 | 2.19 | 2.6 | 5.1% | 17 refreshing |
| Peak | 452 | 0.36 | 0.82 | 2.51 | 9.5 | 3.1% | 10 refreshing, 4 retrying |
| Leader's power loss, 58 s | 848 | 0.50 | 1.87 | 4.32 | 6.1 | 3.1% | 47 answering, 19 refreshing |
| After the peak | 273 | 0.40 | 0.83 | 1.96 | 2.3 | 0.7% | 1 refreshing |

The leader used 3.2 cores, and each follower 2.7 to 3.4 in the expiry and the launch. The disk reached 16.1 GB, and the acknowledgement p99 was 53 ms. None of 45,002 rows was wrong.

About 215 queries took over 2 s, and a p99 of 2 s allows 56.

- Deep queries waited 1.8 s for a slow link and then downloaded for 0.2 to 0.4 s.
- After the power loss, a query at 0.05% spent 1.3 s retrying, 0.5 s probing and 1.6 s in `answering`, although the tiers were restored 0.6 s after the election.
- Both failures were mistyped thresholds, beside the expiry and the file load. The first waited for four sites.

## Other targets at 4582d47b

One run ([report](data/multiplied-4582d47b-targets.txt)) with seed 90417 and **one** coordinator on four cores, which a test suite shared. 6566578f was not run.

| Target | Phase | Queries | Median; p99, s | Outcome |
|---|---|---|---|---|
| R2 | `undisturbed:seconds=100` | 968 | 0.19; 0.67 | Missed (0.5 s). The first answer's 0.08 s is met. |
| R3 | `expiry` | 329 | 0.18; 1.90 | Within 2 s, on too few queries. The slowest took 2.4 s. |
| R9 | `1000-analysts` | 5,219 | 1.30; refused | Missed: 120 got `OVERLOADED` at 256 concurrent queries. The leader was saturated at 170 a second. |
| R15 | `tills` | 984 | 0.19; 1.50 | Missed (1 s); the slowest are first scoped queries. The acknowledgement p99 of 41 ms is met. The leader used 2.5 cores. |

## An hour at 150 commits a second

One run ([report](data/multiplied-20453562-hour.txt)) at 20453562, with seed 1, which the development used: six times `150-commits:seconds=576 expiry:commits=150:+day:+outage`, and 300 s more. Builds and tests ran on the machine's other cores.
None of 309,946 recounted rows was wrong, and none of 37,650 queries failed.

| Period of ten minutes | 1 | 2 | 3 | 4 | 5 | 6 | 5 more minutes |
|---|---|---|---|---|---|---|---|
| p99 at 0.05% and above, s | 0.87 | 0.34 | 0.33 | 0.36 | 0.36 | 0.35 | 0.37 |
| p99 of all queries, s | 1.81 | 1.60 | 1.46 | 1.37 | 1.48 | 1.47 | 1.49 |
| p99 of the expiry that follows, s | 2.42 | 2.34 | 2.61 | 2.00 | 2.28 | 2.37 | |
| The leader's disk at most, GiB | 13.8 | 14.3 | 14.4 | 14.5 | 14.2 | 14.4 | |
| The leader's least heap after a collection, GiB | 1.0 | 3.6 | 4.5 | 2.1 | 2.8 | 2.8 | 6.0 |
| A follower's, GiB | 1.1 | 1.7 | 1.6 | 1.6 | 1.6 | 1.6 | 1.7 |
| A process with ten copies: disk, MiB | 1,466 | 1,488 | 1,507 | 1,528 | 1,538 | 1,554 | |

**R13's hour is met,** also against the second period, which has no warm-up: 0.37 against 0.34 s. The reply log levels off, but above R11's 12 GB, and Raft's log stayed at 5 MiB. The leader used 2.6 of its 4 cores.
No full collection ran, so the heap figures include garbage of the old generation: they show no trend, and do not exclude a slow leak. The sites' disks grew by 6%, presumably by the expired batches that each copy retains up to a limit.

## The day with NDJSON

One run ([report](data/multiplied-bfbadaee-ndjson-day.txt)) of `measure --check --ndjson undisturbed:seconds=20 day` at bfbadaee, with seed 1, beside tests on the other cores. 5,605 queries had a median of 0.43 s and a
**p99 of 4.39 s, against the target of 2.5 s**. The slowest took 12.0 s, none failed, and none of 44,921 rows was wrong.

Down to 0.005% the p99 is 2.2 s. The 197 deeper queries have a median of 2.9 s, and the longest stage of most slow ones is the download. Three million rows take 0.8 s as compressed NDJSON on three otherwise idle cores,
and the leader had less than one core free. The next step is to cache the formatted items of a tier's rows, or to serve those downloads from a follower.

## Rebuilding the baseline

6566578f speaks protocol 4. [This patch](data/multiplied-day-on-6566578f.patch) gives it the same benchmark, and changes only `benchmarks/` and `workload/`.

```sh
git worktree add ../baseline 6566578f
git -C ../baseline apply "$PWD/journal/measurements/data/multiplied-day-on-6566578f.patch"
../baseline/benchmarks/run-multiplied-sites /srv/baseline prepare ../baseline --seed 90417
../baseline/benchmarks/run-multiplied-sites /srv/baseline measure first --seed 90417 --check day
```
