# Where the time goes in the real day

Three runs at 600 real sites, each with its own untuned seed. [The third](#the-third-run) has the engine of 0.5.0.

| Commit | Queries | Median, s | p99, s | Slowest, s | Above 2 s; allowed | Lagging |
|---|---|---|---|---|---|---|
| 80d7520b | 5,582 | 0.48 | 3.29 | 9.3 | 155; 55 | 6.5% |
| 753bae85 | 5,789 | 0.41 | 2.05 | 4.6 | 69; 57 | 6.4% |
| bfbadaee | 5,711 | 0.43 | **2.14** | 9.6 | 81; 57 | 6.5% |

## The question for separate machines

Multiplied sites on one machine gave a p99 of 4.3 s. They have no packet loss, their clones do no counting, and their coordinators share one memory bus and one disk.
The last two predictions from them were wrong ([leader-work.md](../decisions/leader-work.md#the-real-day)). So: **at 600 real sites, which stage and which sites make a
query wait, and how far is each stage from its limit?** 4.5 billion baskets in two copies need about 75 machines of 32 GiB, and no smaller set has 600 real sites' traffic.

## Method

`replay --workload day --scale full --seed 38117 --query-timeout 30` ran once at 80d7520b, with a seed that nothing was tuned on.

- 600 sites with 4.5 billion baskets ran on 75 machines. Three coordinators and the analysts had one each. Each virtual machine had 8 AMD EPYC cores with AVX-512 and 32 GiB.
  Both copies of a site shared one core for each 7.5M baskets, which is half the target's.
- 421, 146 and 33 sites had links of 50, 10 and 2 Mbit/s, with round trips of 30, 60 and 120 ms and a loss of 0, 0.1 and 1%. Each copy limited its own rate. Delay and loss were
  in the network, whose MTU was 60,000, so a lost packet costs what it would, but fewer are lost. Its tunnels took about 1.2 of the leader's cores.
- Every process recorded the events of `benchmarks/hosts/waits.jfc`, and every machine ran `record-host-usage`. `WaitReport` joined them; the clocks agreed within tens of milliseconds.
  Sampling the queries cost the leader's loop 0.12 cores.

The reports are [the run's](data/full-80d7520b-day.txt) and [WaitReport's](data/full-80d7520b-day-waits.txt). Every write and cut was checked, and 19 whole results with 3.9M rows were recounted, without a violation.

## The first run

5,582 queries had a **median of 0.48 s, a p99 of 3.29 s and a maximum of 9.3 s**. None failed, and in 6.5% a reachable site lagged. All times are in seconds.

| Phase | Took | Limit, and how it is counted | Half; 90%; last of the sites | Up to the 90%, the time was | Why the last were last |
|---|---|---|---|---|---|
| Typical query at 0.05% | 0.40 | 0.13: the slowest round trip and one synced write | 0.06; 0.10; 0.33 | Waiting for round trips of 30 and 60 ms, and for the next round of probes | A lost or queued probe on a slow link |
| Typical query down to 0.005% | 0.58 | 0.17: the same and 2.6 MB at 60 MB/s | 0.06; 0.10; 0.45 | The same | The same, or a commit in transit on a slow link |
| Typical query below 0.005% | 1.95 | 0.8: 153 KB at 2 Mbit/s, and 12 MB to download | 0.07; 0.11; 1.71 | The same | More work: a large site's commit on a slow link |
| Slowest 1% of all | 3.29 to 9.3 | 1.83: a slow site may lag only after 1.8 s, and 2.3% of the queries met one | By tier: 1.1; 1.1; 2.2, then 2.6; 2.9; 4.2, then 0.6; 0.8; 6.0 | Waiting for the successor's workers | A fault: the leader's power loss |
| Deep refresh at 50 Mbit/s, 67 KB | 0.15 | 0.03 of link | Of the replies: 0.15; 0.86; p99 5.6 | 50% computing at the site, 17% sending, 33% at the leader | Waiting for others: 2.9 s in the leader's queue |
| Deep refresh at 2 Mbit/s, 46 KB | 0.66 | 0.24 of link | Of the replies: 0.66; 1.44; p99 7.8 | 15% computing, 71% sending or behind other tiers' replies, 14% at the leader | More work: files and launches of up to 620 KB |
| Catch-up after the failover, 0.005% tier | 4.8 | 0.5: one commit of each changed site over its link | 4.2; 4.5; 4.8 | 1% computing, 6% sending, 94% in the successor's queue | All waited for the successor |
| A launch's step, one of five slow ones | 3.5 | 0.15: one round trip, and the newest batches | 0.08; 0.16; 3.5 | 60% in transit, 40% waiting at the site | One site waited 3.4 s for its counts |
| Cold build of 0.005%, during the load | 24.1 | 9.5: the largest slow site's link | 9.6; 13.2; 24.1 | 45% scanning or waiting for a core, 15% sending, 40% in the leader's queue | More work: 1.9 MB at 2 Mbit/s, after 4.6 s for the plan |
| Count-ahead to 0.0018% | 189 | 52: the same link | Its main step, for the first 388 sites: 34; 50; 55 | 30% scanning, 10% sending, 60% in the leader's queue | The leader, which asked the other sites later, presumably for lack of memory for replies |

| Machines, over the day's phases | Computing | I/O wait | Disk busy | Sent, MB/s | The rest |
|---|---|---|---|---|---|
| Leader | 57 to 72%; 78% for its successor | 0 to 1% | 7 to 10% | 110 to 196 | Idle between bursts; steal 3 to 9% |
| Followers | 19 to 62% | 0 to 2% | 3 to 18% | 1 to 28 | Idle |
| Sites, the mean | 12 to 33% | 0% | 1 to 2% | 0.4 to 0.8 | Idle, waiting for commits |

**It is the tail.** Nine tenths of the sites are done after 0.1 s in nearly every query, and no machine is saturated for long. So the work is to repeat or hide the slow sites' part, and to shorten the successor's first seconds.

### The 155 queries above 2 s

A p99 of 2 s allows 55.

| Cause | Queries |
|---|---|
| Up to 1.8 s for a slow site or link, and then the answer and its download | 78 |
| The first 20 s of the leader's successor | 48 |
| Over 0.5 s in the leader's queue: later after the failure; before it | 11; 8 |
| A first or rebuilt scope | 4 |
| A launch's step | 3 |
| Repeated by the client 9 s before the failure, for a reason not yet known | 3 |

### What was predicted, and what was not

- Multiplied sites had predicted 2.9 and 4.3 s, and the same two largest causes.
- They have no loss, so they hid that the typical query spends two thirds of its time on the last probe: 0.33 s against 0.15 s there at an idle leader. See [probe-hedging.md](../decisions/probe-hedging.md).
- Clones do no counting, so they hid the single sites that delay a launch's step by seconds.
- An exact answer came 6.7 s after the last absent site was reachable (R7: 5 s). The acknowledgement p99 was 82 ms (50 ms), on machines that each count for 16 copies. A coordinator's disk held 15.2 GB at the end (R11: 12 GB).
  R8 was met: no width without a new item, and a median of 0.1% of `minCount` for the others.

## The question for a second run

The changes that followed address each of those causes. On one shared machine, whole groups of clones are late whenever their real site is short of CPU, which hides any gain, and no packet is lost.
So: **how many queries are still above 2 s at 600 real sites, and why?**

## The second run

The same method on new machines of the same kind, at 753bae85 with seed 72409. Site machines had a mean steal time of 3 to 6%, and up to 40%. The reports are [the run's](data/full-753bae85-day.txt) and
[WaitReport's](data/full-753bae85-day-waits.txt). 19 whole results with 8.2M rows were recounted, without a violation, and no query failed. **R1's p99 is missed by 0.05 s, and its slowest query is met.**

Seed and machines differ from the first run, and each ran once, so the difference is no change's own gain. The wait ends with the last byte. For a large result that is now the last byte of its differences from
an earlier download, and the client still has to add them. The limits are counted as above.

| Phase | Took; first run | Limit | Half; 90%; last of the sites | Up to the 90%, the time was | Why the last were last |
|---|---|---|---|---|---|
| Typical query at 0.05% | 0.28; 0.40 | 0.13 | 0.05; 0.08; 0.19 | Waiting for round trips, and for the next round of probes | The slowest round trip, after that wait |
| Typical query down to 0.005% | 0.56; 0.58 | 0.17 | 0.07; 0.10; 0.45 | The same | A commit in transit on a slow link: 0.34 s, and one begins every 0.12 s |
| Typical query below 0.005% | 1.83; 1.95 | 0.8 | 0.07; 0.10; 1.58 | The same | More work: a large site's commit on a slow link, behind its other tiers' replies |
| Slowest 1% of all | 2.05 to 4.6; 3.29 to 9.3 | 1.83 | By tier: 0.2; 0.3; 2.0, then 0.1; 0.2; 2.3, then 2.7; 2.9; 3.8 | The same, or waiting for a step | A slow link or a fault; see below |
| Deep refresh at 50 Mbit/s, 67 KB | 0.14; 0.15 | 0.03 | Of the replies: 0.14; 0.46; p99 2.8 | 47% computing at the site, 20% sending, 33% at the leader | Waiting for others: 0.95 s in the leader's queue, instead of 2.9 |
| Deep refresh at 2 Mbit/s, 50 KB | 0.71; 0.66 | 0.26 | Of the replies: 0.71; 1.49; p99 6.4 | 13% computing, 75% sending or queued for the link, 12% at the leader | More work: up to 490 KB |
| Catch-up after the failover, deep tier | 2.2; 7.2 | 0.8 | 0.69; 0.86; 2.19 | 27% computing, 31% sending, 42% at the successor | More work: 180 KB on a slow link. The other tiers took under 2 s. |
| First refresh after the idle count-ahead, deep tier | 7.3; 9.1 | 2.5: 600 KB at 2 Mbit/s | 4.5; 5.8; 7.3 | 4% computing, 5% sending, 91% in the leader's queue | The slow link. All sites send 12 s of commits at once. |
| Cold build of 0.005%, during the load | 24.3; 24.1 | 9.5 | 8.2; 11.5; 24.3 | 53% scanning or waiting for a core, 17% sending, 30% in the leader's queue | A lossy link: 1.8 MB took 15 s |
| Count-ahead | 167; 189 | 52 | Its main step, for the first 384 sites: 28; 55; 151 | 37% scanning, 21% sending, 42% in the leader's queue | A lossy link: 24 s for the plan, and 120 s for 9.6 MB |

| Machines, over the day's phases | Computing | I/O wait | Disk busy | Sent, MB/s |
|---|---|---|---|---|
| Leader, with the tunnels | 51 to 69% | 0% | 5 to 9% | 70 to 131 |
| One follower | 26 to 35% | 0 to 1% | 4 to 10% | 10 to 12 |
| Sites, the mean | 10 to 24% | 0% | 1 to 2% | 0.4 to 0.7 |

The leader's Java threads used 2.8 of its 8 virtual cores, against 3.1.

| Cause of the 69 queries above 2 s | Queries |
|---|---|
| Up to 1.8 s for a slow site or link, and then 0.2 to 0.7 s for the answer and its download | 37 |
| The first 10 s of the leader's successor | 11 |
| A first scope, a step, a refusal, or a wait for a site beyond 1.8 s | 10 |
| The end of the slow site's pauses, when a primary also died | 7 |
| Over 0.5 s in the leader's queue | 4 |

An exact answer came 3.8 s after the last absent site was reachable (R7: 5 s, met), and R8 was met again. A coordinator's disk held 14.2 GB (R11: 12 GB). The acknowledgement p99 was 101 ms (50 ms), which is
worse than the first run's 82 ms; the steal time was higher too, and I did not separate the two.

### What stands in the way

- The p99 is 1.1 times its limit. The rule that a site may lag only after 1.8 s leaves 0.2 s for everything else.
- The typical query is 2.2 to 3.3 times its limit. It waits for whichever slow link has a commit in transit, and at 150 times real time one nearly always has.
- Cold builds are 2.6 to 3.2 times theirs. With 1% loss and 120 ms, the last site's uploads reached 0.6 to 1.0 of its 2 Mbit/s.

The next steps, by the queries that they may bring below 2 s:

1. About 15 deep queries spend 0.15 to 0.47 s in `answering` after their last site. Each snapshot searches the candidates twice, which is a quarter of the workers' time in the launch.
   The search starts from the quota sum; the previous snapshot's highest candidate would prune most pages, with the same result.
2. Slow links still carry each tier's counts apart, and the doubled quota is not built.
3. `BulkWindow`'s minimum of 32 KB has not been measured on a lossy link.

Two of these guesses were wrong. Seeding the search gains nothing ([candidate-search.md](../decisions/candidate-search.md)), and the slow links were held back by two faults in the transport,
not by loss ([lossy-links.md](../decisions/lossy-links.md)). The coordinator's 14.2 GB above were 14,180 MiB, which is 14.9 GB.

The changes after 753bae85 address the loop's stall at the dead primary, the downloads after 1.8 s and the successor's compiler.

## The questions for a third run

1. **Does the final engine meet R1 at 600 real sites?** The second run missed it by 12 queries, and the engine has changed since. Multiplied days cannot tell: their p99 differs by a second between runs, and they have no packet loss.
2. **Does every acknowledged write survive a real power loss at that size, and what does R10 become?** `replay` only pauses and kills processes, which keeps the page cache. A clone has no second copy that must
   count a tier anew.

One cluster of the same 79 machines serves both: the day, and then two short runs with power losses.

## The third run

The same method at bfbadaee with seed 84263, with three differences:

- No process sampled its CPU time.
- All data but the coordinators' reply log was on a volume that can lose its unsynced writes. The leader's pause became a real power loss after 10 s ([power-loss.md](power-loss.md)).
- **The machines were busier.** The sites' mean steal time was 5 to 9%, and up to 53%, against 3 to 6% and 40%. One follower had 11 to 36%. The oracle's recount, which had not changed, took 482 s instead of 193 s.

The reports are [the run's](data/full-bfbadaee-day.txt) and [WaitReport's](data/full-bfbadaee-day-waits.txt). 19 whole results with 9.0M rows were recounted without a violation, and no query failed.
**R1 is missed: the p99 is 2.14 s, and three queries took over 7 s.** I did not repeat the day on other machines: choosing the better of two runs would prove nothing, and one costs over 200 core-hours.
So the changes since the second run have no end-to-end gain to show, and one run on slower machines, with a deep plan of 10.2M instead of 9.1M itemsets, does not exclude a loss either.

WaitReport's rows for the phase `return`, and those by tier for the two smaller plans, also include the later runs of power-loss.md.

| Phase | Took; second run | Limit | Half; 90%; last of the sites | Up to the 90%, the time was | Why the last were last |
|---|---|---|---|---|---|
| Typical query at 0.05% and above | 0.33; 0.28 | 0.13 | In the launch, all tiers: 0.07; 0.10; 0.30 | Waiting for round trips, and for the next round of probes | The slowest round trip, after that wait |
| Typical query down to 0.005% | 0.57; 0.56 | 0.17 | 0.07; 0.10; 0.41 | The same | A commit in transit on a slow link: 0.31 s |
| Typical query below 0.005% | 1.83; 1.83 | 0.8 | 0.06; 0.10; 1.80 | The same | More work: half of these queries let a site lag. It was mostly on a slow link, or still counting. |
| Slowest 1% in the expiry | 3.1 to 9.4; 2.3 to 2.5 | 1.83 | 2.0; 2.3; 4.6 | Waiting for the sites and the leader's workers | Mostly a fast link's site that was still counting. The slowest one's machine was 93% busy or stolen. |
| Deep refresh at 50 Mbit/s, 71 KB | 0.16; 0.14 | 0.03 | Of the replies: 0.16; 0.73; p99 5.4 | 63% at the site, 21% sending, 16% at the leader | Waiting for others: 1.7 s in the leader's queue |
| Deep refresh at 2 Mbit/s, 46 KB | 0.57; 0.71 | 0.24 | Of the replies: 0.57; 1.21; p99 11 | 21% computing, 68% sending, 11% at the leader | More work: up to 1 MB, and 5 MB in the later runs |
| Catch-up after the failover, deep tier | 3.7; 2.2 | 2.3: 585 KB at 2 Mbit/s | 1.0; 1.2; 3.7 | 5% computing, 14% sending, 81% at the successor | More work on a slow link |
| First refresh after the idle count-ahead, deep tier | 6.4; 7.3 | 1.5: 380 KB at 2 Mbit/s | 4.8; 5.4; 6.4 | 13% at the site, 3% sending, 84% in the leader's queue | All sites send 12 s of commits at once |
| Cold build of 0.005%, during the load | 37.5; 24.3 | 9.5 | 8.4; 17.7; 37.5 | 78% scanning or waiting for a core, 10% sending | One site waited 35 s for a core, while its machine was still loading |
| Count-ahead | 154; 167 | 56: 14.1 MB at 2 Mbit/s | Its main step, for the first 329 sites: 29; 65; 100 | 60% scanning or waiting for a core, 13% sending, 22% in the leader's queue | The slow link, now at 1.85 of its 2 Mbit/s |

| Machines, over the day's phases | Computing | I/O wait | Steal | Disk busy | Sent, MB/s |
|---|---|---|---|---|---|
| Leader, with the tunnels | 50 to 72% | 0 to 1% | 1 to 7% | 5 to 10% | 63 to 171 |
| Followers | 31 to 60% | 1% | 1 to 36% | 6 to 16% | 9 to 22 |
| Sites, the mean | 19 to 38% | 0% | 5 to 9% | 1 to 3% | 0.4 to 0.6 |

| Cause of the 81 queries above 2 s | Queries | Next step |
|---|---|---|
| 1.8 s for a slow site or link, and then up to 1 s for the answer and its download. 22 of them took at most 2.25 s. | 28 | Fewer excesses on slow links, so that fewer deep queries wait at all |
| The expiry: sites that still count, and then up to 1.5 s in `answering`. One deep query waited 7 s behind a step whose decision took 4.3 s. | 24 | Add the deep tier's deferred excesses after the smaller tiers' answers ([answer-path.md](../decisions/answer-path.md)) |
| The failover: up to 2.1 s until the retry, and up to 1.4 s for the first downloads from the successor | 20 | In the second run the retry came after at most 1.2 s. The voter that the successor needed had 28% steal time, which I did not separate. |
| Four first scoped queries; two more, of 7 and 9.6 s, in the seconds after absent sites restarted | 6 | [cold-limits.md](cold-limits.md). I infer from the times that those two waited for the returning sites' first counts of their scopes. |
| The first seconds after the idle count-ahead | 3 | |

The limit of R1 is 1.83 s as long as more than 1% of the queries meet a slow site, so the p99 is 1.17 times its limit. Without the failover's and the expiry's queries, 37 would remain, and 57 are allowed.

An exact answer came 9.0 s after the last absent site was reachable (R7: 5 s, missed; 3.8 s in the second run), and R8 was met. A coordinator's disk held 14.6 GB (R11: 12 GB). The acknowledgement p99 was 205 ms,
against 101 ms and a target of 50 ms. The other volume and the steal time may both add to that, and I did not separate them.
