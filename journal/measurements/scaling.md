# Many sites on one machine

The questions: does the medium scale work at 0.005%, where a quota is 0 to 3 baskets, and how do the costs grow with the
number of sites? Raw figures are in [data/scaling.tsv](data/scaling.tsv). Every answer of every run was checked, with no
violation.

**The timings are weak evidence.** Each is one run of `replay`, of 20 to 40 s and with 27 to 593 warm queries, so a "p99"
is close to the maximum. Up to three clusters and their drivers shared 14 of 32 cores with unrelated work. "Before" and
"after" differ in load, in all three changes below and in other commits, so no change's own gain was isolated.

## Down to 0.005%

Default settings and no link limits. Heaps are the defaults for a machine of the given memory (`-XX:MaxRAM`).

| Run | Memory | Load | Cold, s | Cold, MB | Warm p50, ms | Warm p99, ms |
|---|---|---|---|---|---|---|
| Medium, ordinary, before | 64 GiB | 58-60 | 232 | 1,591 | 3,581 | 8,970 |
| Medium, ordinary, after | 76 GiB | 29-57 | 127 | 1,260 | 581 | 5,670 |
| Small, sale, before | 16 GiB | 56-120 | 56 | 44 | 575 | 5,338 |
| Small, sale, after | 16 GiB | 58-35 | 19 | 40 | 66 | 2,993 |

The medium scale works, but misses the latency targets of 2 s for a warm query and 15 s for a cold one.
Sites below 30,000 baskets have a quota of 0 and report every candidate
that occurs, and all are too small to be sampled, so the plan grows level by level. The coordinator filled its heap (16
and 19 GiB).

**Site memory.** With a quota of 1 a bound has no margin, and nearly every refresh scans for suspects. Watermark 0
avoids that at about 450 bytes a basket. Packed copies had equal budgets although they differ 20-fold in size, and a plan
could use only three eighths of one. Now budgets follow window size, a plan with a small quota may use all of its
budget, and large heaps give more to counts. At the small scale the baskets scanned for suspects only went from 20.8 million
to 16.7 million, with heaps of 1.6 GiB. That was expected to suffice, and the next section has the cause. At the medium scale they only went from 104 to 81 million: both copies need about 18 GB, and the budget
was 13 GiB. A machine of 128 GiB should suffice, which was not run. An inverted index for small windows would count
suspects without a scan or that memory; it was not built.

**The excess table** copied its recent changes for each snapshot, and all sums several times in each growth step. It is
now log-structured, and a growth step only reads it. This came from reading the code, not from a profile.

## Suspect scans and the heap

A log of every raised watermark showed copies with 24 MiB of budget and 39 MiB charged, during a sale. While a tier grew,
all its versions were charged in full. The budget seemed exhausted for seconds, and the watermark stayed raised afterwards.
Now only a tier's largest version is charged, as long as the others take at most half of the budget.

Wrong guess: the limit of five million entries. It raises the watermark of the largest site, but caused no scan.

| Run | Site processes | Heap of each, GiB | Fix | Load | Baskets scanned for suspects | Warm p50 / p99, ms |
|---|---|---|---|---|---|---|
| Small, ordinary | 4 | 12.5 | No | 21-48 | 0 | 26 / 342 |
| Small, ordinary | 32 | 2.1 | No | 40-72 | 0 | 109 / 2,540 |
| Small, sale | 4 | 1.6 | No | 71-86 | 12.3M | 233 / 4,077 |
| Small, sale | 4 | 1.6 | Yes | 93-63 | 3.9M | 86 / 4,862 |
| Small, sale | 4 | 2.1 | Yes | 51-74 | 2.4M | 98 / 2,535 |
| Small, sale | 4 | 12.5 | Yes | 57-28 | 0 | 60 / 1,076 |
| Medium, ordinary | 4 | 7.6 | Yes | 49-38 | 82M | 514 / 4,533 |

On a machine of 125 GiB, the default heaps are 12.5 GiB for 4 processes and 2.1 GiB for 32. With 4 processes, a machine of
16 GiB has 2.1 GiB, and a sale still causes scans there. The fix did nothing for the medium scale (81M before), whose
budget is too small for one version. That run's cold query took 156 s and 1,988 MB, against 1,260 MB before; other commits
lie in between, and the cause is unknown. The steady phase of the first row had 64 scans, for `expansion` and `recount`.

## A profile of the medium scale

Two site processes with 15 GiB each, the coordinator and the driver shared 8 cores, at times with a test run. The steady
phase of 60 s starts right after the cold query, while the standbys count the new plan. One run each.

| Version | Cold 0.005%, s | Its site CPU, s | Warm p50 / p90 / p99, ms | Warm queries |
|---|---|---|---|---|
| Before | 243 | 1,350 | 484 / 20,732 / 24,901 | 355 |
| Step reports by row; a faster kernel | 141 | 750 | 303 / 24,395 / 26,903 | 319 |
| Also small segments in automatic arenas | 167 | 798 | 201 / 894 / 2,189 | 606 |

**Step reports.** 42% of the cold query's site CPU went to selecting a step's new excesses from all excesses, with a search
of the plan for each. A report now visits only the rows with new joins, and takes 8%. The rest of that profile is flat: 1.2 GB
of candidates are extracted, sorted, stored and encoded, in 12 levels.

**Expiries blocked the workers.** Wrong guess: that suspect scans cause the tail. They were 6% of the site CPU. Each expired
batch closed a shared arena, which needs a handshake with every thread, and a low-priority scan thread on a saturated machine
took up to 307 ms to get there. One process spent 54 s in 4,735 such handshakes, one at a time, with its workers waiting. CPU
profiles showed nothing; a thread dump did. Segments below 32,768 items now use an automatic arena, which left 299 handshakes
and 1.3 s.

**Suspect scans stay** where the budget cannot hold watermark 0: 82M baskets in the last run. With `BorderBenchmark --baskets
45000` a refresh takes 2.9 ms at watermark 0 (17 MB) and 15 ms with a scan (6 MB); with 110,000 baskets, 3.5 ms (28 MB) and
20 ms (5 MB). Wrong guess: that the higher watermark would at least shorten the cold expansion. It took 8.1 against 7.0 s, and
8.8 against 9.0 s, compilation included.

## Sites of 750,000 baskets

This is the average size with 6,000 sites at full scale. 80 such sites, with 60M baskets, ran in two processes with three
cores and 6 GiB of heap each (`--scale full --idle 25 --duration 45`, one run). A copy held 11.5 MB of counts and 16.8 MB of
baskets. The cold query at 0.005% took 26.7 s, with 2.0 CPU seconds and 1.7 MB for each site. The p99 of 482 warm queries was
0.50 s, and all suspect scans together read 6M baskets.

## One series from 16 to 6,000 sites

Commit 311ad37, a flat coordinator, 4 site processes, 20 million baskets, down to 0.05%, `--limit-links --no-count-ahead`,
and 40 analysts with a think time of 30 s. Each steady phase has 45 s and 45 queries, so p99 is the maximum. It follows the
cold query at once, and so includes the standby copies' scans. Small-scale runs shared the 14 cores, except at 6,000 sites.

| Sites | Load | Batches | Warm p50 / p99, ms | Burst, ms | Cold, s | Cold, MB | Coordinator cores | Peak MiB |
|---|---|---|---|---|---|---|---|---|
| 16 | 19-14 | 0 | 151 / 185 | 283 | 5.9 | 2.7 | 0.12 | 498 |
| 60 | 13-60 | 7 | 158 / 199 | 502 | 6.6 | 7.9 | 0.19 | 625 |
| 200 | 61-74 | 13 | 162 / 198 | 493 | 9.3 | 17 | 0.22 | 691 |
| 600 | 80-66 | 43 | 176 / 271 | 360 | 22 | 79 | 0.31 | 1,385 |
| 6,000 | 56-49 | 427 | 323 / 1,090 | 3,916 | 85 | 961 | 1.01 | 8,896 |

## Earlier runs from 16 to 6,000 sites

20 million baskets, thresholds down to 0.05%, `--limit-links --no-count-ahead`, 40 analysts. The real rate has a think
time of 30 s. The compressed one has 3 s and ten times the batches, and starts just after the cold query. Latencies are
p50 / p99 in ms, and the slowest link's round trip is 120 ms. Coordinator cores are for the real rate.

| Sites | Version | Load | Real rate | Compressed | Burst | Cold, s | Cold, MB | Coordinator cores | Peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| 16 | Before | 86-111 | 200 / 317 | 186 / 1,159 | 869 | 17 | 2.5 | 0.06 | 455 |
| 600 | Before | 69-122 | 223 / 294 | 612 / 5,636 | 753 | 37 | 79 | 0.14 | 1,162 |
| 600, 24 aggregators | After | 70-81 | 272 / 443 | 279 / 765 | 733 | 37 | 79 | 0.09 | 712 |
| 6,000 | Before | 86-112 | 3,119 / 5,760 | 27,447 / 28,796 | 8,374 | 113 | 850 | 0.84 | 8,108 |
| 6,000 | After | 34-81 | 504 / 1,733 | 28,114 / 31,740 | 5,381 | 109 | 907 | 0.89 | 6,615 |

**Probe backpressure.** At 6,000 sites a round outlasted the retry delay of 300 ms. Late probes were repeated and later
cancelled while new rounds went on starting: 35,614 repeats for 27 queries. Now a round with a backlog that still gets
replies is not repeated, and no round starts above 1,500 queued probes. The same scenario then made 2 repeats.

**These runs did not show the target for 6,000 sites;** [later ones](full-scale.md#aggregators) did.
The 27 queries at the real rate were within 2 s, but the burst was not, and backpressure did
nothing for the compressed run, against expectation. There the standby copies count the new plan (6,000 scans) in the
processes of the primaries, and the coordinator uses one whole core. Which of the two limits it was not profiled.

**Aggregators stay off by default.** At 600 sites a flat coordinator needs a seventh of a core, and aggregators gained
no latency at the real rate. Their better compressed figure is confounded with the version and the load.

## The leader's event loop at 6,000 sites

To profile the control path alone: 6,000 sites with 3M baskets, queries at 1%, link limits, the compressed rate, and all
processes on six cores. I expected the probes to dominate. They took 7%. 79% of the loop rebuilt each site's list of serving
copies, because every waiting query asked five times a second which sites were unreachable. Slower answers meant more
waiting queries, which explains the collapse to 30 s above. The lists are now cached until a copy changes, or for a second.

| | Warm p50 / p99, ms | Burst, ms | First answer p99, ms |
|---|---|---|---|
| Before | 4,354 / 8,146 | 6,897 | 1,776 |
| Only the unreachable sites cached | 861 / 3,176 | 984 | 732 |
| All lists cached | 731 / 2,020 | 1,011 | 569 |

## The series again

Commit 34ff907, a flat coordinator, 4 site processes on 16 cores at a load of 25 to 60, 20M baskets of seed 303, down to 0.05%, link
limits. Unlike the series above, it uses the compressed rate, with 331 to 381 warm queries in 40 s. Every answer was checked.

| Sites | Warm p50 / p99, ms | Burst, ms | Cold, s | Cold, MB | Steady, MB | Coordinator cores | Peak MiB |
|---|---|---|---|---|---|---|---|
| 16 | 139 / 198 | 174 | 2.4 | 1.8 | 0.2 | 0.5 | 489 |
| 60 | 141 / 269 | 188 | 2.6 | 4.9 | 1.0 | 0.6 | 625 |
| 200 | 140 / 272 | 180 | 4.0 | 12.4 | 3.1 | 0.7 | 711 |
| 600 | 174 / 476 | 260 | 13.4 | 66.4 | 7.7 | 1.1 | 1,601 |
| 6,000 | 522 / 3,153 | 788 | 51.0 | 742.8 | 26.6 | 1.9 | 5,530 |

## Not measured

The medium `sale`, `growth` and `faults` workloads at 0.005%.
