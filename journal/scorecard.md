# Scorecard

[docs/performance.md](../docs/performance.md) describes the setups. Every figure is one run, and old and new were not alternated.
The figures of 0.2.0 are those of the round's targets. The day's report is `data/full-fc1f1b5-day.txt`, and the multiplied runs are
`data/multiplied-*.txt`. [leader-work.md](leader-work.md#the-real-day) analyzes the day.

| # | Target | 0.2.0, 600 sites | Multiplied sites | The real day, fc1f1b5 | Result |
|---|---|---|---|---|---|
| R1 | 2 s; 12 s | 29% timeouts | 3.0; 4.8 at 150 commits a second | 12.0, or 11.9 without first scoped queries; 3 timeouts in 4,485 | Missed |
| R2 | 0.6 s; 0.2 s | 0.76; 0.20 | 0.91; 0.16 | | The first is missed |
| R3 | 2 s | 14.1 | 3.3 | 5.8 | Missed |
| R4 | 2 s | Timeouts | 3.9 | 10.7, with sites off and the day's mix | Missed |
| R5, R6 | 4 s; 12 s and 3 s | 7.8; 29 and 5.3 at 32 sites | | | Not measured |
| R7 | R2, R4, R5, R6; exact after 5 s | 8 s | | Exact 11.8 s after the last site was reachable | Missed |
| R8 | Bound below `minCount`; 99%; 2% | Met | | Below; 100%; 0.1 and 0.6% | Met |
| R9 | 1.5 s | 1.6; 5.2 with new connections | | | Not measured |
| R10 | 5 s; 3 s | 3.3; timeouts | 5.2 to 5.7 with a frozen leader | 22 after the leader was killed; one election, and all tiers 0.8 s later | The second is missed |
| R11 | 90 s; level below 12 GB | 240 s; 14 GB and rising | 233 s; 13 to 19 GB | 207 s; 25 GB and rising | Missed |
| R12 | 3 s; 1.5 s; 0.6 s | 9; 5 to 15; 0.3 to 1.6 | | First builds: 0.7, 2.4 and 12 s; 1.0 s. Medians 0.4 to 0.7. | Missed for categories |
| R13 | Within 20%; 2 s | | 0.59 at 0.05% and above over 300 s | | Not measured |
| R14 | 2 s; at most double | | | | Not built |

- The day had 4,485 queries instead of the 5,000 that R1 asks for, because the budget allowed only its ten minutes.
- The day's phase figures are the p99 of its warm queries. R12's first builds are the leader's times, matched to the scopes by their sizes.
- The multiplied R3 and R4 are from 12613ab. A later expiry had a p99 of 15 s, probably because restarted sites had forgotten their forecasts.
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

The first now takes 21 s on a busy machine. The last takes 9 steps instead of 15, and 206 CPU seconds instead of 296. The other two were
not measured again. T14 is unchecked. Aggregators now relay each site's counts instead of adding them, so it is probably worse.

## Soak

0.2.0, one hour on a shared machine: 4 sites, 2M baskets, 6 analysts down to 0.02%, and two turnovers of the window. Its answers were not checked.

| Measure | First sample | Last sample | Level? |
|---|---|---|---|
| Heap after a collection: coordinator; site process | About 100; 190 MiB | 60; 150 MiB | Yes |
| Coordinator's disk | 17 MB | 23 MB | Yes |
| Site process: disk | 60 MB | 178 MB | No. Each copy retains up to 48 MiB of expired batches, which the small ones had not reached. |
| Site process: direct memory, from minute 15 | 70 MiB | 103 MiB | No |
| Largest plan | 324,000 | 485,000 | No. A tier is rebuilt only at 1.5 times its first ratio of tracked to frequent itemsets. |
