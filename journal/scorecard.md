# Scorecard

[docs/performance.md](../docs/performance.md) describes the two setups. Every figure is one run, and old and new were not alternated.
The figures of 66bfac3 are from [real-day.md](real-day.md). The reports are `data/targets-COMMIT-*.txt` and `data/full-COMMIT-*.txt`.

| # | Target | 66bfac3, 32 sites | Now, 32 sites | Now, 600 sites | Result |
|---|---|---|---|---|---|
| R1 | 2 s; 12 s | 21% timeouts | 1.2% timeouts (`targets-second-day.txt`) | 29% timeouts | Missed |
| R2 | 0.6 s; 0.2 s | 0.47; 0.24 | 0.47; 0.12 | 0.87; 0.25 beside scoped queries. 1.29; 0.35 at de2fdae. | Missed at 600 |
| R3 | 2 s | 3.7 | 1.3 | 12.5. 18.7 at de2fdae. | Missed at 600 |
| R4 | 2 s | 1.13 | Only with a site off; see R7 | | |
| R5 | 4 s | 80.8 | 7.8, after a background step had grown the margin | | Missed |
| R6 | 12 s; 3 s | 42.2; 7.0 | 29.2; 5.3 | | Missed |
| R7 | R2, R4, R5, R6 | No progress | 0.75; 1.52; 34.3; 34.5 and 6.6 | See R1 | Progress, but missed |
| R8 | Bound below `minCount`; 99%; 2% | No final answer | Below; 100%; 0.2 to 0.3% | No converged answer within 30 s | Missed at 600 |
| R9 | 1.5 s, no refusal or election | 16.4, 0.4% refused | 1.68, none | 1.61, none. 4.6 at de2fdae. | Missed narrowly |
| R10 | 5 s; 3 s | | 1.07; 2.19 | 3.26; invalid | Met as far as measured |
| R11 | 0.002% | 0.005% | 0.0018% | 0.0018% | Met |
| R12 | 5 s; 3 s; 1 s | Missing | | 4.9, 7.2 and 11.2; 2.0; 0.2, but 1.6 for the rare item | Partly met |

- The 32-site figures of R5 to R7 are from 4e5e433, and those of R2, R3 and R9 to R11 from 8a89eca. The 600-site ones are from 27ac8ab,
  and R10 and R11 from de2fdae. That build of 27ac8ab may have had the 20% scan slowdown of 5d1b2c8.
- At 600 sites `replay` did not stop the leader, in either `failover` or `day`: no election followed. The cause is unknown.
- The day at 600 sites ran for 240 s, directly after several expiries on the same cluster, and reached 540 queries instead of 5,000.
- A waiting query was exact 0.4 to 9.6 s after the last absent site was reachable, and 6.4 s at 600 sites, against a target of 5 s.

## The day at 600 sites

This is the largest gap, and it has not been profiled. The reports and the leader's log show:

1. The three coordinators together used about 7 cores in most phases, so the leader was probably saturated. At 150 batches a second
   it refreshes seven tiers, stores every reply, and copies it to both followers.
2. Timeouts began with the nightly expiry, also at 0.05%. In the expiry workload the leader received 1.17 billion excesses in 125 s.
   A forecast covers only tracked counts, and a quota that falls by 1% changes every excess. Sending a candidate's count instead
   of its excess, or keeping the quota through an expiry, would remove most of them.
3. The deep tier was then discarded because of a deleted vector ([lowering.md](lowering.md)). That is fixed, but not measured again.
4. Each lower threshold then started its own fork of the 0.005% tier, which was abandoned when its query timed out. They kept
   count-ahead from starting again. One fork to the lowest demand, which outlives its query, would have finished.
5. Steps of one or two itemsets took up to 23 s, probably behind the forks' scans. One growth of the 0.05% tier took 63 s.
6. A follower's disk became almost full. The leader's state was 8.3 GB a little earlier.

## T1 to T14

They were not repeated as a set; [figures-0.1.0.md](figures-0.1.0.md) has the last values. These are known to be worse:

| Row | 0.1.0 | Now |
|---|---|---|
| T2 on one site under 20 writes a second, on a shared machine | 24 and 25 s | 59 and 65 s at 738b235; cause unknown ([small-batch-cost.md](small-batch-cost.md)) |
| T11, CPU time of `mine` on one core | | About 16% more, without the JVM options that gained under 5% each |
| T13, through a cold query after a bulk load | 800 MiB | 1,122 MiB |
| Cold query on 60 tiny sites | 27 s | 35 s |

T14 is unchecked. Aggregators now relay each site's counts instead of adding them, so it is probably worse.

## Soak

One hour on a shared machine: 4 sites, 2M baskets, 6 analysts down to 0.02%, and two turnovers of the window. Its answers were not checked.

| Measure | First sample | Last sample | Level? |
|---|---|---|---|
| Heap after a collection: coordinator; site process | About 100; 190 MiB | 60; 150 MiB | Yes |
| Coordinator's disk | 17 MB | 23 MB | Yes |
| Site process: disk | 60 MB | 178 MB | No. Each copy retains up to 48 MiB of expired batches, which the small ones had not reached. |
| Site process: direct memory, from minute 15 | 70 MiB | 103 MiB | No |
| Largest plan | 324,000 | 485,000 | No. A tier is rebuilt only at 1.5 times its first ratio of tracked to frequent itemsets. |
