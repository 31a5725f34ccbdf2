# The limits of cold queries

What a first answer costs, stage by stage, and why R5, R6, R11 and two other targets are missed. The leader's log has these stages for every
long step. Unless a row says otherwise, figures are single runs on five cores of a machine with a load of about 40 on 32.

| Setup | Description |
|---|---|
| Four sites | 16M baskets of the regional model, 64% of them at one site, in two processes |
| 16 sites | 120M baskets of the local model on an idle machine of 32 cores. Each copy is a process, and the two copies of a site share one core for each 7.5M baskets. Emulated links; the 2 Mbit/s site has 3.1M baskets. `replay --workload scopes` or `lowering`, with writes and 40 analysts. No run reached its report, so **no answer was checked**, and the times are the leader's. |
| Multiplied | 600 [multiplied sites](../decisions/multiplied-sites.md) on seven machines |

## Results

| Target | Limit | Measured | Result |
|---|---|---|---|
| R5: 4 s | One incremental scan, about 3.8 s on one core, and its reply | 16 sites: 6.6 s. With one site off, 20 s. | Missed |
| R6: 12 s; 3 s | One scan of 4.2 s. The slowest link adds 11 s, of which 2.1 s are the plan. | 16 sites: 21 s, or 29 s with a site off; estimates after 5 s. Multiplied, as count-ahead: 32 s; 3.9 s. | Missed |
| R11: 90 s | The slowest link adds 105 s, of which 12 s are the plans | 16 sites: 146 s. Multiplied: 203 s. | Missed |
| R12, categories: 3 s | 0.6 s of counting and 0.3 s on the link | One idle site: 1.9 s. Multiplied: 2.4 s to build, and at most 2.9 s for ten queries, but 3.9 s in a later phase. 16 sites: 5.7 s. | First query met on multiplied sites only |
| R12, others | | 16 sites, one off: two sites 0.4 s; a week 1.6 s; top 20 0.5 s. Multiplied, during the file load: a week 18 s. | Met, except in a file load |
| Count requests | One pass, 0.2 s | 16 sites with a 10M plan and a site off: 0.42 to 0.66 s | |
| Four sites: twice `mine` | See below | 6.9 to 7.7 s against 2.3 and 2.6 s | Missed: three times |
| Tiny sites: a quarter of 0.1.0 | See below | 60 sites: 0.8 times. 600 were not run. | Missed |

One absent site of 16 holds far more than the 1% that R7 assumes. Its widths made the lowering take a new quota, and so a sample and a recount.

## Where count-ahead and R6 spend their time

| Stage, s | 0.005%, 16 sites | 0.005%, multiplied | Deep, 16 sites | Deep, multiplied |
|---|---|---|---|---|
| Samples and plan | 5.1 | 3.9 | 36.8 | 19.0 |
| Until half of the baskets are counted | 7.6 | 12.8 | 15.3 | 35.8 |
| **Until the last site has answered** | 6.4 | 11.3 | 49.9 | 93.7 |
| Repair steps | 1.8 | 3.9 | 5.9 | 15.4 |

The slowest link decides, and no faster scan reaches either target. Fewer bytes would:

| Design | Estimate | Decision |
|---|---|---|
| A higher quota for the 5% of sites with slow links, taken from the others | Removes most of their excesses, up to half of a reply | Not built: a quota is a function of the plan and the basket count everywhere. It is the next thing to try. |
| Send counts in chunks during the scan | Saves the scan, 4 of 21 s and 11 of 150 | Not built |
| Code a count against its subsets' counts | Perhaps two of eight bits | Rejected: the leader has no single site's earlier counts in memory |
| Sample for the deep rung while 0.005% uploads | Up to 15 s | Not built |
| The copies share a scan | Halves the sites' CPU time, but the standby counts after the build and delays it little | Not built |

## Four sites, from 0.01% to 0.005%

Alternated, three runs each: 10.5, 10.9 and 10.9 s before, and 7.4, 6.9 and 7.7 s after. The faster vector codec came between those builds too.
The rows below are from the same codec. The 15 to 23 s of an earlier regression did not recur.

| Stage, s | Before | Larger samples and a wider plan | Also the new builder |
|---|---|---|---|
| Samples | 1.0 | 1.7 | 1.6 |
| Selecting itemsets | 0.3 | 0.2 | 0.4 |
| Arranging and encoding the plan | 1.0 | 1.6 | 0.9 |
| The predicted step | 4.0 | 4.0 | 4.2 |
| Repair | 4.1, for 57,375 itemsets | 0.4, for 465 | 0.5 |
| Total | 10.4 | 8.0 | 7.6 |

- Three samples of 490,000 baskets have an error of about 14% at the threshold, so the plan stayed at the floor and its repair was a second full scan.
  Samples of 1.5M have 8%, and the plan goes down to three quarters of the threshold: 1.41M itemsets instead of 1.11M.
- The builder had five dependent cache misses for each itemset. It now has one random access in each loop, and sorts once.
- **The predicted step alone takes 1.7 times as long as `mine`.** It counts twice the itemsets and all their candidates, and stores and reports them.
  So twice `mine` leaves 0.6 s for everything else, and no design with a prediction reaches it.

| Design without a sample | Why it was rejected, by estimate |
|---|---|
| Each site mines its whole window at the quota, and serves the plan from those counts | That mining costs 1.4 times `mine`, and the small sites must still scan for the other regions' itemsets |
| Predict from the parent tier's counts | It knows nothing below its own quota, so the repair is a full scan again |
| Merge samples as trees with one item order | Saves 0.6 s of hashing, but needs a round trip for that order |

## Category pairs

The real day's first query took 12 s, and its log has no stages. Two costs were far above their limits:

| Change | Before | After |
|---|---|---|
| A bitmap for each category, in one pass (`ValuePairs`); 7.5M baskets, 300 categories, thread CPU | 1.85 to 2.06 s, and 2.6 s at first, with a copy of 170 MB | 0.58 to 0.66 s, and 0.9 s at first. The intersections' limit is 0.25 s. |
| The same with AVX2 | 1.7 to 2.5 s | 1.9 to 2.6 s, without the copy |
| The catalog with shared prefixes: 46,500 generated items; the Complete Journey's 92,331 | 89 KB; 327 KB | 5.5 KB; 232 KB |

The generated categories are periodic, which flatters that encoding. On one core the compiler's threads take 1.7 s beside a first query and have a higher priority than
the scan. On 16 sites the standby, which was counting the deep tier, shared that core too.

A week's reply of about 50 KB came 4.8 s after the median during a file load. We infer that it waited behind the warm tiers' long refreshes, and it now precedes
them. That gain is unmeasured.

## Count requests

They took 3.4 s in the real day. From the code, each decoded the deep vector of six absent sites, after the other sites had answered. The vectors are now decoded
beside the scan and kept. A simulation shows one decoding for four requests; the old code was not timed on the 16 sites.

## Sets of sites

Without a tier near its threshold, a set's plan had every itemset above half the threshold: 63,000 for about 18,000 frequent ones. Of 100 watches, 35 were refused.
From three quarters on, plans average 30,000 and none is refused. Summing the set's deep vectors would predict exactly, but costs the leader a decoding for each site.

## The 256-bit kernel

A plan scan of 7.5M baskets takes 7.6 to 8.3 s with `-XX:UseAVX=2`, and 4.2 to 4.4 s with 512 bits. Its profile is flat: copying records 13%, listing pairs 12%,
compressing bitmaps 11%, setting bits 11%, intersections 9%, histograms 9%. Four variants ran side by side, three scans each.

| Variant | Samples of the changed loops, of about 2,500 | Decision |
|---|---|---|
| Scalar setting of bits | 253 against 270 | Within noise |
| A table instead of the emulated population count there | 221 | Gains 2%; removed |
| Also a signature of one vector | 201 | Gains 3%; removed |
| Records copied with 256 bits | 320 against 344 | Within noise |
| Intersections weighed twice instead of four times | 579 against 543, with the pair lists | Within noise |

## Tiny sites

60 sites of 33,000 baskets, 0.005% after 0.05%, alternated: 38.1, 26.5 and 29.0 s for 0.1.0, and 24.3, 23.4 and 21.8 s now. The first query, at 0.05%, takes 8.5 to 8.6 s against 6.6 to 7.9.

The kernel is about a quarter of the sites' time. With a quota of 1, a site stores every candidate that occurs and reports each that occurs twice, and the leader adds them all.
We removed a copy of each chunk, a second search for each polled candidate, a pass over the window, and the visit of each prefix for the excess limit. Those had about
a fifth of the samples, and were not timed apart. A quarter of 0.1.0's time would leave only the kernel. Adding up a process's sites before they report would
get there, but an absent site could then no longer be bounded.

## The regressions since 0.1.0

| Row | 0.1.0 | Now | Result |
|---|---|---|---|
| T2, one site under 20 writes a second; all processes on two cores, side by side | 39.9, 39.2 and 42.0 s | 38.0, 38.5 and 46.7 s | Gone |
| T13, the primary's peak in those runs | 820, 817 and 826 MiB | 848, 841 and 792 MiB | Within 4%, instead of 40% |
| 60 tiny sites | 29 s | 23 s | Gone |
| T11, CPU time of `mine` on one core at 0.05% and 0.005%, medians of five | 6.2 and 10.2 s | 9.6 and 13.3 s | **Remains** |

T11's runs vary by 40%, but its profiles are clear. The compilers take about 3.7 s instead of 1.1, because 0.1.0 had over twenty options that delayed and limited them.
With all of those options the two versions were within 11% at 0.005%, in two runs. We did not restore them ([mine-command.md](../decisions/mine-command.md)). No small set helps:

| Options | Effect |
|---|---|
| `CompileThresholdScaling=8` | Halves the compilers' time, but the program runs longer in slow code; at most 7% in all |
| `-Xbatch`, the serial collector and a small young generation, with or without huge pages | Within noise |
| Less unrolling; rarer notifications | None |

## A hopeless threshold on categories

On the Complete Journey's 457 stores, 0.05% is refused after 8.0 and 10.5 s if only a 1% tier exists, and at once afterwards. The target is 3 s. That tier's 2,776
itemsets extrapolate to 2 to 4 million, which would fit, and those at 0.5% still do. The first curve that exceeds the limit is near 0.25%, and counting it takes 6.4 to 7.9 s in four steps.
Refusing from the 1% tier would need an extrapolation that also refuses results that fit, so we kept the correct, slower answer.

## The order on the uplink gained nothing

A week's query took 18.4 s beside a file load, and short cold replies were then given precedence over long warm ones. The same query took 18.7 s in the
next multiplied run, and the change was reverted. The inferred cause was right, but the clones had their own order ([slow-site-work.md](../decisions/slow-site-work.md)).

## 600 sites on separate machines, at 753bae85

One run of the real day, with packet loss and an MTU of 60,000. The stages are from the leader's log.

| Build, s | Samples and plan | Half of the baskets | The last site | Repairs | Total | Target |
|---|---|---|---|---|---|---|
| 0.005%, as count-ahead | 3.1 | 8.6 | 15.6 | 14.7 | 42.0 | R6: 12 |
| 0.0017% | 16.8 | 29.3 | 93.4 | 24.0 | 163.4 | R11: 90 for all rungs |
| Category pairs | 0.45 | 1.0 | 1.8 | | 3.3 | R12: 3 |
| A week | 0.16 | 0.4 | 1.5 | 0.8 | 2.8 | R12: 3; its query took 3.3 |

**The last slow link decides all four, and it runs far below its rate.** That site sent 1.82 MB in 15 s and 9.56 MB in 120 s, where 2 Mbit/s allow 7.3 and 38 s. The deep plan of 2.1 MB took 24 s to reach it.
Its link has a round trip of 120 ms and loses 1%. We blamed retransmission timeouts, wrongly; [lossy-links.md](../decisions/lossy-links.md) has the three causes and their fixes.

Overlapping the scan and the upload would save at most the scan: 4 of those 42 s, and 11 of 163. It was not built. Even at the link's full rate, R6 needs 3 s of samples, 2 s for the plan and 7 s for the reply, and then a repair.

| Change since the tables above | Gain |
|---|---|
| The leader asks only as many sites as their replies fit in its memory, 388 of 600 for the deep rung. It now starts with those that were slowest in the last large step. | The run above has it, and still waited 93 s for the last site. With multiplied sites it was not measured. |

| Not attempted | Why |
|---|---|
| Fewer excesses, by a higher `alpha` for deep tiers | At 0.85 a site names half as many, for [6% more plan](../decisions/alpha-and-headroom.md). But excesses are a quarter of the slow site's bytes, and a launch's warning time would fall by a quarter. |
| The 256-bit kernel | Its profile is flat (above), and the scan is a tenth of these waits |

R5 was not measured again.

## Item groups

A group changes no count of the itemsets without it. A site now starts a plan of up to 100,000 itemsets from a tier with at most half its quota, after one pass for the items, and scans only for the itemsets with a group.
`TierBenchmark`, 7.5M baskets, thread CPU time: 2.4 and 3.1 s before, and 1.5 and 1.4 s after, side by side, for replies of equal size. The whole query, which also takes a sample, was not timed again. A tag's first query is unchanged; its 3.35 s were one run on three shared cores, with an uncompiled scan.

## The waits in `counting` outside the launch

Two multiplied days of 130 s at ede646eb, with seed 1, and the second real day. The multiplied days had lost one follower to [C330](../bugs/coordinators/c330-borrowed-vectors-fill-the-heap.md). The waits at the day's start and in the file load had been taken for deep queries.
They are first scoped queries, and one query at 0.005%. All times are in seconds, and the steps are from the leader's log.

| Query | `counting`: multiplied; real | Waits for | Limit, and the next step |
|---|---|---|---|
| Category pairs | 3.1, 3.4; 3.4 | One step of 45,000 itemsets: 0.3 to 0.45 for its plan, 1.0 to 1.8 until half of the sites have scanned their windows, and 1.0 to 1.8 for the last | The plan and the median scan are 1.4 on real sites. R12's 3 s for the whole query need the slowest site's 1.8 halved, or a tier that is counted ahead when a catalog is uploaded. |
| A week | 5.7, 4.2 beside the file load; 2.9 | A predicted step of 2.1 to 2.3, a repair of 1,700 to 1,800 itemsets, and in both multiplied days a third step of 5 or 7. Each repair takes 0.8 to 1.7. | One step, 2.1. The template is the tier of the same support, which lacks what only a week's noisier caps reach. Try the next deeper tier, for an estimated three times the plan. |
| A rare item's top 20 | 1.6 in one day, and under 2 in all in the other; 1.6 | Its tier is built in 0.65 to 0.9. It then waited for the item counts of the sites that were off, until 1.8 had passed. | The build. Changed, see below. |
| 0.005% in the file load | 2.7, 1.9; none | No step was logged. [As before](../decisions/slow-site-work.md), it is probably a wait for sites whose file another tier's answer has published. | Those sites' upload. It is the case of [C6](../bugs/queries/c6-blocked-exact-answers.md#what-remains). |

**The rare item's query ended exactly at its 1.8 s in two runs.** `AbsentItemBounds` decoded one deep vector at a time, at the workers' lowest priority. By the leader's profile that took about 1.2 CPU seconds in nearly 3 s.
The sites that it had not reached could also add their whole windows to the answer's bounds. It now decodes as many at once as a step does, which is half of the workers.

| Simulated: six of ten sites off, eight workers | Tasks of up to 60 ms | 100 ms | 150 ms |
|---|---|---|---|
| One at a time | 0.70 | 1.11 | 1.52 |
| Four at a time | 0.28 | 0.36 | 0.54 |

With 250 ms, the bound on unlisted itemsets was 6,070 before, and is below 360 now (`ColdQueryTest.busyLeaderReadsTheItemBoundsOfSeveralAbsentSitesInTime`). Simulated workers do not compete for cores, so a saturated leader gains less.
It was not measured at 600 sites. Reading a smaller tier's vectors first would be quicker still, but its bound on a rare item is the quota, which is about 25 times higher.

## Warm queries beside abandoned ones

Forty clients lower to distinct cold thresholds and disconnect, on four sites with 3.6M baskets and heaps of 2.5 GB. Two runs of 30 s on an otherwise idle machine of 32 virtual cores.

| Measure | First run | Second run |
|---|---|---|
| p99 at 0.05% alone; beside them, s | 0.021; 0.263 | 0.020; 0.184 |
| Collection pauses of each of the three processes, in all, s | 2.1 to 2.6 | 1.9 |
| The longest, s | 0.32 | 0.18 |

**The target, twice the idle p99, is missed.** Four closed loops send about 1,100 queries, so the p99 is the third-longest pause of any process. The slow queries come in groups of four, and most end with a long pause.
The sites' scheduling is not the cause. The limit is thus G1's pause while it copies new plans and counts, and the next step is a concurrent collector or counters outside the heap.
Each run also had one stall of 0.5 to 0.6 s in `answering`, as the first lowered tier was finished. Its cause is unknown.
