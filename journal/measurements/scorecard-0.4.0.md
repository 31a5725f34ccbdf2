# The scorecard of 0.4.0

These are the figures up to 0.4.0, against the targets of that time. [scorecard.md](scorecard.md) has those of 0.5.0.

[docs/performance.md](../../docs/performance.md) describes the setups. Every figure is one run, and old and new were not alternated.
The figures of 0.2.0 are those of the round's targets. The day's report is `data/full-fc1f1b5-day.txt`, and the multiplied runs are
`data/multiplied-*.txt`. [leader-work.md](../decisions/leader-work.md#the-real-day) analyzes the day.

| # | Target | 0.2.0, 600 sites | Multiplied sites | The real day, fc1f1b5 | Result |
|---|---|---|---|---|---|
| R1 | 2 s; 12 s | 29% timeouts | 2.95; 5.2 at 150 commits a second. 4.0 and 5.5; 18.7 with some of the day's events. | 12.0, or 11.9 without first scoped queries; 3 timeouts in 4,485 | Missed |
| R2 | 0.6 s; 0.2 s | 0.76; 0.20 | 1.84; 0.12, with one pause of 1.8 s. Earlier 0.91; 0.16. | | The first is missed |
| R3 | 2 s | 14.1 | 4.2; earlier 3.3 | 5.8 | Missed |
| R4 | 2 s | Timeouts | 3.9 at 12613ab | 10.7, with sites off and the day's mix | Missed |
| R5, R6 | 4 s; 12 s and 3 s | 7.8; 29 and 5.3 at 32 sites | 16 real sites: 6.6; 21 and 5 | | Missed |
| R7 | R2, R4, R5, R6; exact after 5 s | 8 s | Exact 1.3 s (0.05%) and 7.8 s (0.005%) after a return with a day's backlog | Exact 11.8 s after the last site was reachable | Missed |
| R8 | Bound below `minCount`; 99%; 2% | Met | | Below; 100%; 0.1 and 0.6% | Met |
| R9 | 1.5 s | 1.6; 5.2 with new connections | 1.84; 1.89 with new connections, on a leader of 4 cores | | Missed |
| R10 | 5 s; 3 s | 3.3; timeouts | 4.9 and 8.5 with a frozen leader | 22 after the leader was killed; one election, and all tiers 0.8 s later | The second is missed |
| R11 | 90 s; level below 12 GB | 240 s; 14 GB and rising | 216 s; 14 to 15 GB after 5 minutes | 207 s; 25 GB and rising | Missed |
| R12 | 3 s; 1.5 s; 0.6 s | 9; 5 to 15; 0.3 to 1.6 | Categories 2.9 and 4.1; a week 18 beside a file load | First builds: 0.7, 2.4 and 12 s; 1.0 s. Medians 0.4 to 0.7. | Missed |
| R13 | Within 20%; 2 s | | 1.93 at 0.05% and above at 600 commits a second | | The hour is not measured |
| R14 | 2 s; at most double | | 2,000 sites: 0.92, and 14 in an expiry. 6,000: a tenth time out. | | Missed; shards are not built |

- The day had 4,485 queries instead of the 5,000 that R1 asks for, because the budget allowed only its ten minutes.
- The day's phase figures are the p99 of its warm queries. R12's first builds are the leader's times, matched to the scopes by their sizes.
- The multiplied figures are mostly from later commits than the day: see [leader-work.md](../decisions/leader-work.md#the-leader-was-saturated),
  [multiplied-sites.md](../decisions/multiplied-sites.md) and [cold-limits.md](cold-limits.md).
- The day's leader was killed, which is no true power loss.

## The expiry

An earlier version of this page blamed a quota that changes every excess. In fact an expiry changes 5 to 23% of them. The cost was the
leader's decoding of a forecast with 7.7M entries for each site, and a quota that stays frozen through the expiry is worse.

## T1 to T14

They were not repeated as a set; [figures-0.1.0.md](figures-0.1.0.md) has the last values. These were worse in 0.2.0:

| Row | 0.1.0 | 0.2.0 |
|---|---|---|
| T2 on one site under 20 writes a second, on a shared machine | 24 and 25 s | 59 and 65 s at 738b235; cause unknown ([small-batch-cost.md](small-batch-cost.md)) |
| T11, CPU time of `mine` on one core | | About 16% more, without the JVM options that gained under 5% each |
| T13, through a cold query after a bulk load | 800 MiB | 1,122 MiB |
| Cold query on 60 tiny sites | 27 s | 35 s |

Against 0.1.0, the first is now 38.5 against 39.9 s, the third 841 against 820 MiB, and the last 23 against 29 s. T11 remains, with 30 to 55% more
CPU time in noisy runs ([cold-limits.md](cold-limits.md)). T14 is unchecked. Aggregators now relay each site's counts instead of adding them, so it is probably worse.

## Soak

0.2.0, one hour on a shared machine: 4 sites, 2M baskets, 6 analysts down to 0.02%, and two turnovers of the window. Its answers were not checked.

| Measure | First sample | Last sample | Level? |
|---|---|---|---|
| Heap after a collection: coordinator; site process | About 100; 190 MiB | 60; 150 MiB | Yes |
| Coordinator's disk | 17 MB | 23 MB | Yes |
| Site process: disk | 60 MB | 178 MB | No. Each copy retains up to 48 MiB of expired batches, which the small ones had not reached. |
| Site process: direct memory, from minute 15 | 70 MiB | 103 MiB | No |
| Largest plan | 324,000 | 485,000 | No. A tier is rebuilt only at 1.5 times its first ratio of tracked to frequent itemsets. |
