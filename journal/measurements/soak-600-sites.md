# 600 small sites for 30 minutes

The level of the coordinators' heap and reply log at 600 sites was unmeasured ([C11](../bugs/sites/c11-growth.md)). In one run of commit f2ecf801,
no process ended by itself, no request got `OVERLOADED` or `TIMEOUT`, every recount matched, and heap and disk use levelled off.

## Method

| Part | Setup |
|---|---|
| Cluster | 3 coordinators, 3 aggregators, 600 sites in 16 processes, default settings, no TLS. One machine, with 24 cores for nodes and clients. |
| Memory | The generated heap shares of `-XX:MaxRAM=70g`: 11.2 GiB a coordinator, 1.1 GiB a site process |
| Window | 12 million baskets of `generate --model local`, in 90 dated batches a site. Every 40 s each site inserts a batch and expires its oldest. |
| Analysts | 40, with a median think time of 10 s: thresholds of 0.5% to 0.01%, stepwise lowering, top-k, `include`, date and site scopes, rules, counts and abandoned queries. Four watches. |
| Faults | 28, one a minute, for 9 to 23 s. Kills and pauses: a site process 4 and 3, both copies of 75 sites 3 and 4, an aggregator 4 and 3, a follower 1 and 2, the leader 2 and 2. One process led from minute 6 to 27. |
| Checks | Each cut: members, monotonicity, basket count and, except in watches, freshness. Each write: its sequence. Random answers: a recount at their cut by a separate Eclat miner, which caught planted counts, missing rows and shifted cuts at 30 sites. |

## Outcomes

| Request | Outcome |
|---|---|
| Writes | All 54,018 were acknowledged with the expected sequence. Repeats followed 708 `REPLICA_UNAVAILABLE` and 1,194 connection errors. |
| Queries | 4,802 exact, 30 converged on request, 313 abandoned. 131 answers named lagging sites. |
| Repeated query attempts | 14 `UNAVAILABLE`, 95 refused or closed connections, 49 silent for 5 s; each during a coordinator's fault or restart |
| Counts, rules, downloads | 243, 350 and 1,743 answered; 5 more count requests failed with a killed coordinator |
| Watches | All four resumed after each of the four failovers. There was no other change of leader. |
| First answer | Median 0.06 s, p99 3.6 s. The 38 above 5 s (at most 17 s) fell in a coordinator's outage; the client picked a random URL for each attempt. |
| Final answer | Median 0.31 s, p99 24 s, at most 55 s. Those above 35 s followed the cold start or a kill of both copies. |

13,936 cuts had no violation. 410 answers were recounted without a difference, 23 of them with lagging or unreachable sites: 180 exact results
(3,195,467 rows), 155 approximate ones (3,542,638), 36 watched sets (230,228), 20 lists of rules (26,061) and 19 count replies (262).

## Heap and disk

Live heap is what a concurrent marking cycle found, every two minutes; a full collection at the end agreed within 4%. The leader is bold.
`engine/` is the largest of the three, which differed by at most 5 MB. `raft/` stayed at 4 MB, and each other directory below 1 MB.

| Minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 24 | 26 | 28 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Heap 0, MB | 684 | **800** | **849** | 690 | 652 | 675 | 688 | 674 | 587 | 1733 | 626 | 648 | 559 | **867** | 718 |
| Heap 1, MB | 656 | 607 | 578 | **899** | **972** | **897** | **1032** | **996** | **901** | **1900** | **880** | **951** | **787** | 667 | **892** |
| Heap 2, MB | **1136** | 553 | 598 | 646 | 670 | 658 | 687 | 677 | 822 | 1738 | 636 | 663 | 586 | 645 | 643 |
| `engine/`, MB | 856 | 1108 | 1201 | 1212 | 1215 | 1126 | 1272 | 1292 | 1132 | 1255 | 1090 | 1166 | 1199 | 1269 | 1289 |
| Tiers | 48 | 71 | 79 | 97 | 111 | 112 | 102 | 121 | 112 | 94 | 126 | 90 | 83 | 105 | 114 |

Coordinator 2 never restarted. Minute 20 is 30 s after both copies of 75 sites restarted, when 64 were still slow; peaks between samples are unknown.
All processes together had at most 47 GB resident.

## Not shown

- The level of the deepest tier. It grew from 434,000 to 589,000 itemsets and was not rebuilt. In a 20-minute trial with 30 sites, where 0.01% is 60 baskets,
  it grew from 740,000 to 2.3 million before a rebuild began, probably because a tier must first serve 50 times its build time.
  The size is bounded, though. A rebuild is due at 1.5 times the itemsets for each frequent one, and this tier grew by a factor of 1.36. Before a rebuild, `StepPlanner` stops
  a plan at the heap for counts and at `maxTrackedItemsets`. In `TierMemoryTest.tierStaysBoundedWhileItsItemsetsTurnOver`, 30 complete turnovers stay within the size of six.
- Full-size sites, thresholds below 0.01%, slow links, outages above 23 s and 150 commits a second. The 14 GB log and the timeouts of C12 came from larger workloads.
  This run used the default timeout of 300 s, where the real day had 30 s.
