# The scorecard of 0.5.0

[limits.md](limits.md) has the later figures of R1, R7, R11 and X1 to X5.

**The main target, R1, is missed: the real day has a p99 of 2.14 s against 2 s.** It was 12 s with timeouts in the [previous scorecard](scorecard-0.4.0.md).
bfbadaee has the engine of 0.5.0. A figure is from one run unless its cell lists several, and times are in seconds.

| Setup | Sites and baskets | Machines | Links | Time compression |
|---|---|---|---|---|
| [Real](waits.md#the-third-run) | 600; 4.5B | 79 with 8 virtual cores. Both copies of a site share one core for each 7.5M baskets. | 50, 10 and 2 Mbit/s, with delay and loss, at an MTU of 60,000 | 150; 10 for R10's own run |
| [Multiplied](multiplied-day.md) | 10 that stand for 600; 4.6B | One with 32 cores, of which each coordinator has 4 | The same rates, emulated without loss | By [phase](../../benchmarks/README.md#phases) |
| [Local](release-comparison.md) | As stated | One with 32 cores | Loopback | 600 for the small scale |

## Figures

| # | Measure | Target | Figure | Other runs | Setup, commit | Result |
|---|---|---|---|---|---|---|
| R1 | The day: p99; slowest | 2; 5 | **2.14; 9.6** in 5,711 queries, none failed | 2.05; 4.6 at 753bae85, and 3.29; 9.3 at 80d7520b | Real, bfbadaee | **Missed** |
| | p99 of a day of 120 s, as a comparison | | 3.5, 5.5, 7.9, with 0, 0 and 4 timeouts | 0.4.0: 12.1, 10.4, 17.9, with 2, 3 and 6 | [Multiplied](release-comparison.md#600-multiplied-sites), bfbadaee | |
| | p99 with NDJSON | 2.5 | 4.39 | | Multiplied, bfbadaee | **Missed** |
| | Answers with a reachable lagging site | 15% | 6.5% | 6.4 and 6.5% | Real, bfbadaee | Met |
| R2 | Undisturbed p99: exact; first answer | 0.5; 0.1 | 0.76, 0.64, 0.64; 0.16, 0.17, 0.12, in about 310 queries each | 0.4.0: 0.80 to 1.11; 0.23 to 0.30. At 4582d47b, in 968 queries: 0.67; 0.08. | [Multiplied](release-comparison.md#600-multiplied-sites), bfbadaee | **Missed** |
| R3 | p99 around the expiry | 2 | 3.07 in the day | 2.3 at 753bae85. Multiplied, alone: 2.4, 2.7 and 4.0, against 6.9 to 7.4 in 0.4.0; and 2.0 to 2.6 in six expiries at 150 commits a second. | Real, bfbadaee | **Missed** |
| R4 | p99 in the launch and sale | 2 | 1.92 in the day's phase; not run alone | With a site added 10 s before, in [short multiplied days](release-comparison.md#600-multiplied-sites): **21, 16 and a timeout**, from queries below 0.005% | Real, bfbadaee | Met in the real day only |
| R5 | Lowering 0.005% by 20% | 4 | Not measured; 6.6 before 0.4.0, at 16 sites | | | **Not shown** |
| R6 | Cold to 0.005%: exact; 90% precision and recall | 12; 3 | 37.5 for the main step, as count-ahead beside the load. The estimates were not timed. | 24.3, and 42 in all, at 753bae85 | Real, bfbadaee | **Missed** |
| R7 | Exact after the last site's return | 5 | 9.0. The day's figures all have 1% of the sites off; R5 and R6 were not run so. | 3.8 at 753bae85, and 6.7 at 80d7520b | Real, bfbadaee | **Missed** |
| R8 | Converged: unlisted bound; share of width 0; median of other widths | Below `minCount`; 99%; 2% | Below; 100%; 0.1% | Met in all three days | Real, bfbadaee | Met |
| R9 | 1,000 analysts: p99; with new connections | 1.5; no refusal | 1.53 at 224 queries a second, once warm; 8.8 | 785 refusals in an earlier run without a warm-up | [Multiplied](../decisions/leader-work.md#many-analysts-and-many-commits), before bfbadaee | **Missed** |
| R10 | p99 after a power loss of a quarter of the site machines | 3 | 3.09 in 540 queries | Multiplied: 3.8 | [Real](power-loss.md), bfbadaee | **Missed** |
| | Of the leader, in the day | 3 | 2.41 in 883 queries | 1.48 alone; 1.9 at 753bae85 | The same | Met |
| R11 | Count-ahead; a coordinator's disk | 90; level below 12 GB | 154; 14.6 GB. A copy's resident memory was not measured. | 167 and 189. Multiplied: level for an hour, at up to 15.6 GB. | Real, bfbadaee | **Missed** |
| R12 | First scopes: 75 sites; a week; categories | 3 | 2.8; 4.2; 6.7 in the day | A week 7.1 and categories 9.6, just after absent sites had restarted | Real, bfbadaee | Met; **missed**; **missed** |
| | A weekday; hours; a segment | 3 | 1.9; 1.0; 5.1 | A segment: 0.6 to 3.4 [earlier](../decisions/tags.md#measurements) | Local, one site of 7.5M, bfbadaee | Met; met; **missed** |
| | A rare item's top 20 | 1.5 | 2.15, as the day's slowest | | Real, bfbadaee | **Missed** |
| | A repeat | 0.6 | 0.03; not timed apart at 600 sites | | Local, one site of 7.5M, bfbadaee | Met at one site |
| R13 | p99 at 0.05% after an hour | Within 20% | 0.37, against 0.87 in the first ten minutes and 0.34 in the second | | [Multiplied](multiplied-day.md#an-hour-at-150-commits-a-second), 20453562, seed 1 | Met |
| | At 600 commits a second | 2 | 2.6; its report was not kept | 7.8 and 11.0 for all thresholds together | Multiplied, before bfbadaee | **Missed** |
| R14 | 6,000 sites: p99 steady; in an expiry; the leader's CPU against 600 | 2; 2; double | 0.76; 5.85; 1.5 times | 10.5 in a second expiry | [Multiplied](../decisions/thousands-of-sites.md), one coordinator and 12 aggregators, about 753bae85 | Met; **missed**; met |
| R15 | Tills: p99 of queries; of acknowledgements | 1; 50 ms | 0.70 in 567 queries; 86 ms | 1.50 in 984; 41 ms at 4582d47b | [Multiplied](../decisions/leader-work.md#many-analysts-and-many-commits), before bfbadaee | **Missed**: no run met both |
| R16 | First query at 0.005%, 16 sites and 1M baskets | 2.5 | 3.8, 4.1, 4.2 | 0.4.0: 6.8, 6.0, 5.7 | Local, bfbadaee | **Missed** |
| | p99 of `replay --scale medium` | 10 | 0.81 in 1,294 warm queries. The three cold ones took 2.5, 4.4 and 19.3, and are not in that p99. | An earlier first query at 0.005% took 30 | [Local](../decisions/small-sites.md#the-medium-scale), 323432a1 | Met |
| R17 | Rolling upgrade: failed queries; write pause | None; 5 | None; 1.1 to 2.0 in four passes | One pass of the operator's check paused for 9.9 | [Two small sites](../decisions/rolling-upgrades.md#measurements) on three shared cores | Met, except that pass |
| R18 | A trend over 90 days; values of 20,000 itemsets | 2; 10 | 0.39; 8.0 | Values: 10.5 to 12.8 on a busy machine | Local, one site of 7.5M, bfbadaee | Met |

The acknowledgement p99 of 50 ms is missed in the real day, with 205 ms (101 and 82 ms in the earlier days), on machines that each count for 16 copies. An idle site takes [10 to 13 ms](release-comparison.md#acknowledgements-and-probes).
T1 to T14 were not repeated as a set; the [previous scorecard](scorecard-0.4.0.md#t1-to-t14) names those that were worse than in 0.1.0.

## The misses

| # | Limit | Next step | Analysis |
|---|---|---|---|
| R1 | 1.83 s, while more than 1% of the queries meet a slow site | Of 81 queries above 2 s, 57 are allowed. The expiry has 24 and the failover 20. | [waits.md](waits.md#the-third-run) |
| R1, NDJSON | 0.8 s to format three million rows on three cores | Cache the formatted items, or serve those downloads from a follower | [multiplied-day.md](multiplied-day.md#the-day-with-ndjson) |
| R2 | 0.17 s without a commit in transit. One takes a slow link 0.3 s. | Fewer bytes for each commit on slow links | [waits.md](waits.md#the-third-run), [join-codec.md](../decisions/join-codec.md#what-else-could-shorten-a-slow-links-refresh) |
| R3 | 1.83 s, as R1 | Add the deep tier's deferred excesses after the smaller tiers' answers | [answer-path.md](../decisions/answer-path.md) |
| R4, beside a join | Not computed. Such a query waits 10 s or more in `counting`. | Log the deep tier's steps with seed 83617 | [release-comparison.md](release-comparison.md#600-multiplied-sites) |
| R5 | One incremental scan of about 3.8 s, and its reply | Measure it | [cold-limits.md](cold-limits.md#results) |
| R6 | 9.5 s on the slowest link, after 3 s of samples | Upload during the scan, and shorten the repairs | [lossy-links.md](../decisions/lossy-links.md#what-remains-of-r5-r6-and-r11s-count-ahead) |
| R7 | No roofline is computed. The best measured figures are 3.8 s in the same workload, and 1.3 s for multiplied sites with a day's backlog. | Trace the return; no run has separated its stages from the machines' steal time | [waits.md](waits.md#the-third-run) |
| R9 | The leader's CPU: 3.6 of 4 cores | Repeat the new connections with a driver that needs less than 10 to 25 ms for a client | [leader-work.md](../decisions/leader-work.md#many-analysts-and-many-commits) |
| R10 | 1.83 s, as R1. The loss itself made no query exceed 2 s; the slow ones came with the machines' return. | Prefer a copy whose counts are in memory | [power-loss.md](power-loss.md) |
| R11, time | 56 s on the slowest link, and 20 s of samples | A doubled quota at slow sites | [lossy-links.md](../decisions/lossy-links.md#what-remains-of-r5-r6-and-r11s-count-ahead) |
| R11, disk | 10.4 GB of live records | A higher `alpha` for deep tiers, and a daily rewrite of the excesses | [reply-log.md](../decisions/reply-log.md#what-the-level-consists-of) |
| R12 | Categories: 0.6 s of counting and 0.3 s on the link. A segment: 0.6 to 2.6 s at a site that has scanned tags before. | Profile a site's first tag scan, which I presume is uncompiled, and the scopes beside a file load | [cold-limits.md](cold-limits.md), [tags.md](../decisions/tags.md#measurements) |
| R13, overload | The leader's CPU: 3.6 to 3.8 of 4 cores. The multiplier was short of CPU too. | Repeat it with the multiplier on its own machine | [leader-work.md](../decisions/leader-work.md#many-analysts-and-many-commits) |
| R14 | The expiry needs 4.3 cores for 5 s, and the leader has 4 | Let the followers add the forecasts | [thousands-of-sites.md](../decisions/thousands-of-sites.md#the-expirys-limit) |
| R15 | 0.3 s for a commit on a slow link, and 10 to 13 ms for an idle site's acknowledgement. The slowest queries are first scopes. | Those of R12; then a run of 1,000 queries on an idle machine | [small-commits.md](../decisions/small-commits.md) |
| R16 | A chain of five steps in uncompiled code, with 1.1 s on one thread of the leader. The medium scale needs 6 s of all 32 cores. | Plan on several threads, and compile the steps before the first query | [small-sites.md](../decisions/small-sites.md) |
