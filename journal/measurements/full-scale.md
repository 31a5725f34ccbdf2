# The full-scale runs

The setup is in [docs/performance.md](../../docs/performance.md), and the reports are `data/full-*.txt`. [The second set of runs](#the-second-set-of-runs) is current. The setup has half the cores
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

## The second set of runs

These follow the stratified prediction, the second kernel and the work on new items. The first set's reports have `748f68e` or
`rehearsal` in their names. Each row is one run, and none had a violation.

| Sites | Commit | Seed | Setup | Cold 0.005%, s | Warm p99, s | New items p99, s |
|---|---|---|---|---|---|---|
| 96 | 94aa13f | 11 | Links | 36.8 | 0.72 | |
| 96 | d42fe2a | 11 | Links; 15 s while the standbys scan | 24.3 | 1.24 | |
| 96 | d42fe2a | 11 | No links, 4 aggregators | 14.1 | | 7.4 |
| 96 | 34ff907 | 5150 | Links; replicas on machines of their own | 24.0 | | 14.4 |
| 200 | 34ff907 | 6502 | Links; default JVM options | 26.8 | 0.93 | |
| 600 | f1fb064 | 90210 | Links | 25.9 | 0.98 | |
| 600 | f1fb064 | 90210 | No links; until the exact line, unchecked | 14.1 | | |
| 600 | f1fb064 | 90210 | No links, 24 aggregators of 2 cores | 14.8 | | 24.5 |
| 6,000 | 8f4c4cc | 8086 | Links | Stopped after 130 | | |
| 6,000 | 8f4c4cc | 8086 | Links, 24 aggregators of 4 cores | 36.3 | 0.81 | |

The first row was hardly better than before. Its sketches took 5 s (`speculation.md`), and the new kernel used 1.9 times the CPU
when split eight ways. Neither had shown on one machine.

| Cold query, 600 sites | Limit | With links | Without |
|---|---|---|---|
| Sketches | 0.12 s | 0.3 s | 0.3 s |
| Samples (1 MB at 10 Mbit/s) | 0.9 s | 2.3 s | 1.1 s |
| Sum the samples and arrange the plan | 0.1 s | 0.7 s | 1.3 s |
| Plan down (522 KB), scan, counts up (about 1.7 MB; more from a large site), sum | 9.7 s at 2 Mbit/s; 0.85 s without | 22.0 s | 11.8 s |
| Repair steps | | None | None |
| Probe and result | 0.18 s | 0.6 s | 0.4 s |
| Total | 11.0 s; 1.2 s | 25.9 s | 14.8 s |

The sites used 10 to 11 core-seconds each, for a scan that takes 3.6 s alone on one core. All eight hardware threads of a machine scan
at once, on shared hosts. The warm p99 rose from 0.74 to 0.98 s, which is within the 0.74 to 0.99 s of the first set. Its slow queries
are those with large results.

With default JVM options the plan was ready after 6.2 s instead of 3.3 s, so the estimates missed their 5 s. Summing and arranging took
2.9 s instead of 0.7 s, probably because the growing heap had to fault in fresh memory.

### Aggregators

At 600 sites they change nothing: 14.8 s with the download and analysts, against 14.1 s without either. The flat leader used 2.1 cores
under ten times the real query rate, and had 2.7 GB of live heap.

At 6,000 sites the flat leader had to receive and decode 8 GB. After a minute it paused for a second, lost the leadership, and the
cold query began again, twice. Nothing wrong was answered, but nothing finished. With 24 aggregators the same query took 36 s, and
the leader used 1.9 cores and 3.8 GB. So aggregators stay off by default, and the operations page asks for them above 1,000 sites.
The limit between 600 and 6,000 was not measured.

### New items remain the worst gap

Four bursts, each 1% of every window in baskets of 35 items, arrive 15 s apart. That is 3.6 days of baskets in a minute. This
time the plan had to grow too, by 1,600 items and their pairs. The p99 was 24.5 s, and 7.0 s at 0.05%. A site spent 31 core-seconds
and sent 4.4 MB.

- I expected cores to be the limit, since one site with a core for each copy has a p99 of 1.2 s. But giving the replicas of 96 sites their
  own machines, with link limits, still gave 14.4 s. One burst's refresh of about 1 MB takes 4 s at 2 Mbit/s, before any counting.
- At 600 sites the planner also waited up to 1.7 s behind the decoding of refreshes. Aggregators flush refreshes after 20 ms, so they
  probably merge few of them.
- A query that needs growth waits for one burst's refresh, the growth, and then the next burst's refresh.

The same items in regular batches (`rollout`, 200 sites, link limits, default options, 200 times the real rate) gave a p99 of 2.1 s,
and 0.58 s at 0.05%. The plan grew once in that run, in 3.9 s.

Next I would let aggregators hold large refreshes for a second, and send only the itemsets that can reach the query's threshold: half
of the large plan is margin.
