# Between the last reply and the answer

With multiplied sites at 8d1819bb, the stage `answering` had a p99 of 2 s in the day and 12 s in an expiry, and the event loop took 0.3 cores. All figures
below are from three cores of a busy machine, old and new alternately. None of these changes was measured alone at 600 multiplied sites.

## The snapshot

`SnapshotBenchmark` has a synthetic tier of 8M itemsets and 44M excess sums. Times are thread CPU time, in ms, as medians of 15.

| Case | Before | After |
|---|---|---|
| No absent site | 12, 12, 13 | 13, 13, 12 |
| 1% absent | 14, 14, 16 | 12, 15, 17 |
| 1% absent, with a surplus for a new item | 80, 99, 105; 423 before pages were read once | 17, 18, 16 |
| Planning a step, without an absent site | 99, 123, 133 | 64, 79, 95 |

**The plan was a list of the candidates above half the slack, and the benchmark did not support it.** An ordinary search takes a few milliseconds,
because the rows' bounds already skip nearly everything. The expensive case was a launch. One absent site's surplus for the new item lowered the cutoff of
every row, although a join adds only items with lower ids, so no older row can have that item. A list would have been too short for that cutoff.
`AbsentBounds.getSurplusRows` now names the affected rows.

With streaming tills on multiplied sites, the search still took 0.2 cores afterwards, half of that for the joins of the visited rows. A list that also kept each
candidate's sibling would be the next step there.

The limit of 2 ms would copy only the 16-bit changes, and share the totals. It was not built: results read an array of totals, so the 12 ms would move
and not vanish, and deep snapshots are about one a second.

In an expiry, answers are scaled to the published cut, and each query has its own. That took three passes over the plan and 11% of the workers' time. With one pass, the benchmark's
answer takes 97, 132 and 133 ms instead of 383, 193 and 364. The expiry's waits of 2 to 5 s remain: the 0.005% tier has about 2 s of additions queued, which no order shortens.

## The queue

`WorkQueue` runs the smallest plan first, but `SumsQueue` gave it only seven additions of a tier, and the next one after a hop through the event loop.
The deep tier took each thread that became free meanwhile. It now gets four for each thread.

| 600 additions of 2 ms beside 600 of 8 ms, on eight threads | Seven | 32 | 64 |
|---|---|---|---|
| The smaller tier's snapshot starts after, ms | 1,173, 1,105, 1,021 | 520, 575, 687 | 575, 555, 538 |
| The larger tier's | 2,448, 2,363, 2,515 | 2,257, 2,328, 2,488 | 2,386, 2,325, 2,284 |

A query that arrived during a snapshot also waited for that one before its own was queued, and so for 1.5 backlogs on average. The next snapshot is now
queued after 100 ms plus 40 ns an itemset. That gain is computed, not measured.

Letting an awaited deep tier overtake the smaller ones was rejected: in an expiry it would make 97% of the queries wait for 3%.

## The event loop

The profile was flat: no caller had more than 15%.

| Change | Share of the loop before |
|---|---|
| An answer reuses the snapshot's cut, and reads heartbeats only for sites that can lower its time | 9 to 15% |
| A query visits a current site once | 1 to 5% |
| `status` visits each late request once, and not once for each site | 2 to 6% |
| A barrier rescans its sites every 50 µs a site, and the sum of the baskets is cached | 2 to 7% |
| Passes are 30 µs further apart for each open request | Only with hundreds of queries |
| Sustained probe rounds are twice as far apart, after a burst of three | Only above 16 queries a second |

The measurement is a simulation of 600 sites with six off and 150 commits a second. It counts profiler samples in the coordinator's code, without the network threads.

| Queries a second | Cores before | Cores after | Probes a second | Mean wait, simulated ms |
|---|---|---|---|---|
| 250 | 0.55, 1.04, 0.88 | 0.32, 0.39, 0.40 | 19,500; 10,000 | 132; 148 |
| 10 | 0.15, 0.22, 0.23 | 0.19, 0.19, 0.22 | 6,600; 6,500 | 124; 128 |

So there is **no measurable gain at the day's rate.** There the loop mostly sends and parses messages, one for each probe and refresh. Rounds three times as far apart
would save probes at 10 queries a second too, but add up to 60 ms to undisturbed queries.

The next step for probes would send those of the fast links up to 60 ms later, where a query waits for the slowest link anyway, and let the rounds in between
share them. By arithmetic that saves a third of the probes at 10 queries a second, or about 0.13 cores. It needs each site's round trip, and was not built.
