# The full-scale runs

The setup is in [docs/performance.md](../docs/performance.md), and the reports are `data/full-*.txt`. It has half the cores
of the target deployment, because each machine holds primaries and replicas.

| Run | Seed | Commit | Warm p99 | Cold 0.005% | Finding |
|---|---|---|---|---|---|
| Rehearsal, ordinary | 1 | Before the preview | 0.99 s | 40.2 s | No estimates after 5 s; needless growth |
| Rehearsal, power losses | 1 | The same | 4.0 s | | Stopped before its check |
| Ordinary | 2027 | 748f68e | 0.74 s | 38.7 s | |
| Sale with faults | 2027 | 748f68e | 2.9 s | | With a slow site, queries below 0.05% wait up to 11.7 s |
| Growth, no link limits | 2027 | 748f68e | 75 s | 24.7 s | The leader ran out of heap |
| Growth again | 2027 | Coordinators with the fix below | 23 s | | |
| 600 one-core machines, 600M baskets | 31 | With that fix | 1.37 s | 32.6 s | Standby copies were counting the new plan on the same core |

## Lower limit and measurement

The limits are calculated. Counting uses the histogram floor of 0.85 s for 7.5M baskets.

| Warm query at 0.005%, median | Limit | Measured |
|---|---|---|
| Probe of the farthest site | 120 ms | About 200 ms, the median of queries with small results |
| Build and deliver 740,000 itemsets | About 60 ms (7 MB compressed at 1 Gbit/s) | About 290 ms |
| Total | 180 ms | 487 ms |

| Cold query, link limits | Limit | Measured |
|---|---|---|
| Prediction | 0.3 s | 5.4 s |
| Plan to a 2 Mbit/s site (837 KB), its counts back (about 1.7 MB) | 10.1 s | 28.8 s together with the scan; 17.9 s without link limits |
| Scan | 0.85 s | |
| Repair steps | 0.12 s each | 2.9 s and 1.1 s |
| Result | 0.06 s | 0.5 s |
| Total | 11.6 s | 38.7 s |

The warm path is within a factor of three of its limit. The cold path is dominated by the scan: the sites used 16 core-seconds
each, on machines where `mine` needs about 13 s for the same work. Merging is hidden behind it; the coordinator peaked at 91%
CPU for a few seconds. Next I would let the two copies of a site scan half the window each, which the target deployment
has the cores for, and pipeline the repair steps (`speculation.md`).

## Needless growth

In the rehearsal the 0.05% tier grew three times within a minute, although 0.01% of the baskets had changed. I suspected
drift in the excess table. The cause was queries at about 0.037%, just inside that tier's floor: the small tier was fresh
first, was not exact there, and grew, while the large tier was 100 ms from answering. A query now waits up to a second for
another tier. Scans in the steady phase fell from 4,719 to 600, which are the standby copies counting the new plan.

## The worst gap: the leader's heap

When all sites took 6% more baskets at once, each sent a refresh of one to two MB. Workers decoded them, to about 25 MB each,
faster than the event loop applied them, and the leader died with a full heap of 12 GiB. The failover gave no wrong
answer, but the new leader restored a superseded tier beside its successor and refreshed both. 48 sites had never shown
this, and neither had 600 tiny ones.

Replies now wait in encoded form and are summed in groups, one group at a time.

| New-items phase | Before | After |
|---|---|---|
| Warm p99 | 90.7 s | 24.4 s |
| At 0.05% | 76.4 s | 11.7 s |
| First answer p99, whole run | 13.4 s | 0.44 s |
| Leader | Out of memory | 3.2 GB live |

The comparison flatters the fix: the second run repeated the same burst, but its items were already tracked, so the plan did
not have to grow. What remains is site CPU, since both copies of every site count the burst for both tiers on shared cores.
