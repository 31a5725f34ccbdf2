# Cold builds at small sites

## Problem

With 16 sites and 1M baskets, the first query at 0.005% took 6 s on 32 cores, and `mine` 4 s on one. With 600 sites and 20M baskets it took 47 s. Their quotas are 1 to 6 baskets, and no site
is large enough for a sample, so a build is a step for the new quota and four steps that poll 600,000, 400,000 to 550,000, 60,000 and 27,000 itemsets.

A profile of the 16 sites on three cores had 41 CPU seconds, of which the search itself took 7:

| Part | CPU, s | Why |
|---|---|---|
| C2 | 10.6 | The query is the first large work of each process |
| Sorting and storing candidates | 3.9 | A site keeps every candidate that occurs, about 110 for each basket |
| Comparing two versions for a report | 2.9 | Every row of the plan, at every site, in every step |
| Encoding; tracking the polled candidates | 1.5; 1.1 | |
| Adding at the leader | 2.6 | |
| Deciding and planning, on one thread | 1.7 | Each page of the excess sums was read once for each of its 16 rows |

At 600 sites the leader was idle while the sites prepared a step, and then 9 s behind their replies. Its event loop also parsed 12M names of untracked items.

## The limit

A site of 33,000 baskets must count a plan of 1.3M itemsets and name what exceeds its quota, 1.3 MB in all. One full scan takes it 0.12 to 0.2 s ([small-steps.md](small-steps.md)), and encoding
and adding its replies 0.18 s. So 600 sites need about 200 CPU seconds even with a perfect prediction: 6 s on 32 cores. For the 16 sites that sum is 9 CPU seconds, so their limit is not CPU time but
the chain of five steps, each with a decision, a plan, its decoding, the largest site's scan and its reply.

## Changes

| Change | Own gain |
|---|---|
| A scan lists each row in order, so a chunk is sorted by rows and stored in runs. Counts are compared eight at a time. | Sorting and storing: 3.9 to 1.4 s |
| The leader reads a page of the sums once, and selects joins without a hash map | Selecting: 0.52 to 0.14 s |
| A step at a fixed cut reports only the keys that its base lacks, and skips equal runs of rows | Reports at 45 sites: 6.6 to 2.2 s |
| A build whose parent's size curve says that it fits skips the preparation | Deciding, which waits for the additions, in the third step at 45 sites: 1.0 to 0.24 s |
| The event loop leaves item excesses encoded, and workers add them without a common lock | The loop at 45 sites: 1.8 to 0.9 s |
| `-XX:FreqInlineSize=120 -XX:InlineSmallCode=600` in a local cluster | The first of them, side by side, twice: 12 and 6% less CPU time at the sites in the three cold queries, and 10 and 9% at the leader |
| A step with over 100,000 items in all searches instead of matching | `ScanBenchmark`: 23,000 long itemsets took 0.66 to 0.82 s by matching, and 46,000 took 0.24 to 0.28 s by searching. The change itself was not timed. |

Except where noted, these are samples of one profile before and one after, on three cores of a loaded machine, whose speed varied by 20%.

The compiler options change no figure of `ScanBenchmark` beyond its noise. In one pair of replays, the warm median was 19 ms without them and 22 ms with them, for the same CPU time. Dedicated hosts
keep their options, because the leader's peak throughput under them is unmeasured.

## Results

`cluster start --site-processes 4 --no-count-ahead` and `replay --scale small` or `medium`, on an idle machine of 32 virtual cores, alternated. **The second column has only the first two changes**
and that day's other commits (f4342033); the later ones were not run on 32 cores.

| Measure | 0.4.0 | First two changes | Target |
|---|---|---|---|
| 16 sites, first query at 0.005%, s; all answers checked | 8.7, 6.0, 6.1 | 5.1, 5.2, 4.8 | 2.5: missed |
| 600 sites, first query at 0.005%, s; one run, unchecked | 47 | 34 | |
| 600 sites, p99 of the 216 and 238 warm queries of 20 s, s | 3.5 | 0.63 | 10 |

All changes against 66133521, as two clusters of 16 sites side by side on three cores, so that both had the same load. All answers were checked.

| The query at 0.005%, CPU seconds | Before | After |
|---|---|---|
| Sites | 23.5, 34.8, 35.0 | 16.6, 24.1, 24.6 |
| Leader | 11.2, 15.0, 16.5 | 7.2, 10.9, 11.0 |

Twenty sites of 200,000 baskets took 34 CPU seconds and sent 31 MB, and the leader 13 s, in one checked run. For 600 such sites that extrapolates to at most 1.7 s at each site, 0.9 GB, and 390 s
at the leader, compilation included. They were not run.

On 32 cores the 4.8 s were 1.6 s of deciding and planning on one thread, 1.8 s of scans, 1.0 s of replies and the rest delivery. Reaching 2.5 s needs the first of those in parallel, and one large step
instead of two.

## Where the 16 sites' time goes now

Four runs on 32 virtual cores took 4.1, 4.8, 5.4 and 6.3 s without the download, with a temporary log of the sites' tasks. The host took up to 101 CPU seconds from a run. This is the one of 5.4 s:

| Step, ms | Deciding | Planning | Sites and replies |
|---|---|---|---|
| The quota | 6 | 9 | 426 |
| 598,879 itemsets | 340 | 638 | 1,647 |
| 404,272 | 376 | 319 | 564 |
| 58,436 | 153 | 98 | 273 |
| 26,194 | 59 | 105 | 239 |

The five processes use 44 to 64 CPU seconds, of which a profile finds about 20 in the program's own threads. The rest is mostly compilation, and the program runs in profiled code meanwhile.
No method has more than a tenth of the profile. The leader's 2.1 s are on one thread, and the first step of a site is a chain: 0.2 s to decode the plan, 0.1 s to begin, 0.7 s to scan and 0.13 s to report.

`replay --seed 4177 --duration 3` with four site processes and without count-ahead, on the same idle machine. The seed was not tuned on. The first row is alternated.

| First query at 0.005%, s | b8a9c203 | 1b963c18 | Checked | Target |
|---|---|---|---|---|
| 16 sites, 1M baskets | 5.5, 4.0, 4.0 | 4.6, 3.9, 4.1 | No violation | 2.5: **missed**, and unchanged |
| The same with fixed, pre-touched heaps of 2 GiB and huge pages | | 3.6, 3.6 | No violation | Not the default: it would cost every trial 10 GiB |
| 600 sites, 20M baskets; one run | | 30.0 | No violation | A p99 of 10 s. The 17 warm queries took at most 1.1 s, so it depends on the run's length. |
| 600 sites, 120M baskets; one run | | 38.5 | The check did not end in time | |

At 0.05%, the last two took 6.1 and 4.5 s. They share 32 cores among 1,200 copies, so they are bound by CPU time, and separate machines would not be.
For 16 sites, a tenth is the growth of the heaps. What stands in the way of the rest is uncompiled code on a chain of five steps. The next steps are to plan on several threads, and to compile the steps' code before the first query.

## The leader's serial path

Temporary marks logged the thread CPU time of each stage of deciding and planning, in a real cluster of 16 sites on four cores of a loaded machine. The table sums the five steps of the query at 0.005%
in `replay --scale small --seed 9313 --duration 1 --analysts 1`, before and after, alternated three times with new processes. The changes were made with another seed.

| Stage, CPU ms | dd599e62 | After | Change |
|---|---|---|---|
| Predicting supersets | 350, 425, 307 | 153, 149, 152 | A level is five arrays that one sort groups by parent. Each itemset was an object in a list in two maps, and so was each expanded sibling in the base. |
| The bound on the result's size | 126, 159, 143 | 102, 103, 91 | Only a child whose loss fits the slack is stored, and only two such children need a sort and a power |
| Sorting the selected joins | 33, 50, 30 | 13, 8, 11 | They ascend already, unless an absent site names some |
| Visiting the joins | 151, 171, 150 | 146, 172, 131 | None |
| The snapshot's untracked bound | 119, 101, 77 | 103, 109, 97 | None |
| Retracting the polled excesses | 108, 109, 89 | 103, 93, 76 | None |
| Building the delta | 92, 107, 78 | 108, 78, 78 | None |
| Extending, hashing and encoding the plan | 229, 228, 174 | 208, 199, 201 | None |
| All else: items, trends, early polls and statistics | 264, 281, 254 | 259, 263, 256 | None |
| Total | 1,472, 1,631, 1,302 | 1,195, 1,174, 1,093 | |

The gain is 0.21 s in the worst pair and 0.46 s in the best, so **2.5 s is still missed**. The wall time on 32 cores was not measured here. All six runs had the same hashes of each step's keys and
expansions, and no violation. In the simulations, a temporary copy of the old classes ran beside the new, under several budgets and limits. All 77,485 predictions, of which the budget shortened 8,066, and all 12,157 size checks were equal.

No remaining stage has more than 0.17 s. A site's first large step took 0.08 s of CPU time to decode and hash
the plan, in one run, and is unchanged.


## The medium scale

One run at 323432a1 on an idle machine of 32 cores: `cluster start --sites 600 --site-processes 4` and `replay --scale medium --seed 30817`, with default settings ([report](../measurements/data/medium-323432a1.txt)).
1,294 warm queries had a median of 0.06 s and a **p99 of 0.81 s**, so that part of R16 is met. The first queries at 0.5, 0.05 and 0.005% took 2.5, 4.4 and 19.3 s; as three of 1,297, they lie above the p99.
All 1,297 results were checked without a violation. The coordinator's disk held 1.0 GB, and all sites' 0.8 GB.

## Rejected

| Option | Result |
|---|---|
| Watermark 1 during a build, with one shared scan for all polled counts | 46 instead of 54 CPU seconds at 45 sites, while the unchanged leader also ran 12% faster. Each later refresh would need a scan for suspects. |
| No uncommon traps (`PerMethodTrapLimit=0`); huge pages and a heap of 1 GiB | A query of 13.0 and 12.0 s, against 13.5 and 15.7 s: within the noise |
| Even less inlining: 70 bytes and four levels | 9.2 s, after 8.1 and 8.3 s with 120 bytes |
| A quota for each row, in proportion to the parent's local count | By reasoning: a parent near the threshold occurs two or three times at a site, so rounding down leaves less than the quota of 1 |
| Sums of candidates by hash bucket, which need no quota | By estimate: 3M buckets to prune at 20M baskets, of which a site fills half. That is more than it names now. |
| Predicting more supersets: an eighth of the plan as the least budget, and estimates from 70% of the threshold | Still five steps on two data sets, for 7% more plan. From 55% on there are four, for 14% more. |
| Visiting the joins, the untracked bound and the retraction on several workers | Not built. They are 0.30 to 0.37 s together. The untracked bound prunes by a rising cutoff, and a task of the `WorkQueue` is not suspended, so the parts would delay warm queries unless they ran only on idle workers. |
| Encoding a delta while the plan is extended | Not built: at most 0.1 s, for a second worker in every step |
| Count-ahead below 12 baskets a site | It hides the build instead of shortening it, and costs every trial 450 bytes a basket |

## Wrong guesses

- That the candidates with a count of 1 made the comparison slow. Without them it took 3.6 instead of 4.5 s: the cost was per row of the plan.
- That less inlining saved 40%: three runs took 8.1 to 8.6 s, against 13.5 and 15.7 s. The machine's load had changed. Side by side it saves a tenth.
- That the build had too many steps. The first log showed nine, but four belonged to a rung of count-ahead for which the query waited.
- That the warm queries of the medium scale were the slow ones. Their p99 was 3.5 s; only the first query at a low threshold took about a minute.
- That the small steps repeat much work on the whole plan. The last one decides and plans in about 0.06 s of CPU time, and the largest single cost was the two large steps' prediction.
