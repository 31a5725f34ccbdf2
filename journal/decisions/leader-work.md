# The leader's work follows the change

## Problem

At 600 sites, 0.2.0's leader had idle cores while queries waited in serial stages. Its loop visited every site of every tier 520 times a
second, a site was free as soon as its reply was queued, each step decoded every absent site again, and an expiry decoded 7.7M entries
for each site. [multiplied-sites.md](multiplied-sites.md) reproduces the collapse. The storage has its own entry,
[reply-log.md](reply-log.md), as have [growth](polling-by-rate.md) and the [ladder](cold-queries.md).

## Limits

An average site has 7.5M baskets, and the largest three times that. The slowest link carries 250 KB/s, with a round trip of 120 ms.

| Work | Limit | Measured |
|---|---|---|
| A query at 0.05% | One round trip, 0.12 s | Median 0.20 s, of which probing takes 0.14 to 0.20. A bulk upload adds up to 0.12 s of queue. |
| A refresh for a deep query | The largest site on the slowest link sends about 3 × (5 + 41 + 92) KB for a commit: 1.7 s. At 150 times real time it commits every 4 s, and about 30 sites have that link. | Stage `refreshing` p99 1.6 s, after which the site lags |
| The rest of a deep query | 3.2M rows at 0.44 µs on 7 cores, 0.2 s, and their transfer | `answering` 0.2 to 0.8 s, `delivering` 0.6 s |
| A growth step | Two round trips and one read of the window, 0.5 s | 0.6 to 1.4 s for a small tier; 6 to 10 s for the 0.005% tier in the first real day, whose refreshes were paused |
| An expiry at the leader, deep tier | 600 × 72 MB read and written: about 3 s of memory bandwidth | 600 × (16 + 41 ms + decoding): 6 s of 7 cores |

**The second row decides the p99 with multiplied sites.** About 3% of its queries are deep, so nearly all of them would have to end within 2 s, and at
that compression the link alone takes most of it. At the real rate the same site commits every ten minutes.

## Changes, and what each gains

"Unit" figures are thread CPU time on synthetic data of the real shape, old and new alternated. The others are from one multiplied run
before and one after all changes up to 12613ab, so they are not each change's own gain.

| Change | Gain |
|---|---|
| One unapplied reply for each site and tier | Not measured alone |
| Sets of changed sites instead of sweeps; totals kept by site | Loop 0.52 cores at 150 commits a second before, 0.31 in the heavier launch after. `LeaderWorkTest` allows 100 reads of a site for each commit. |
| One queue for the workers, smallest plan first | Not measured alone |
| An absent site is decoded once, and a step extends its bounds | Six decodings for three steps with six absent sites, instead of one for each site and step |
| Bounds are ready before a version is settled, and a snapshot does not hold the replies while it waits | Not measured alone |
| A forecast is one byte for each itemset, compressed with Zstandard | Unit: 153 ms to 16 ms for 7.8M entries, at the same 3.7 MB |
| The excess table loads 256 slots before it takes their locks | Unit: 84 and 55 ms to 40 and 42 ms for 0.6M changes in 46M entries |
| Refresh by long poll | Saves a round trip on paper. The undisturbed p99 did not move beyond the noise: 0.88 s before; 0.82 and 0.91 s after. |

| Multiplied sites: median; p99, s | 0.2.0 | 12613ab |
|---|---|---|
| Undisturbed | 0.24; 0.88 | 0.26; 0.82 |
| Expiry | 0.26; 8.8 | 0.27; 3.3 |
| Deep and scoped | 0.36; 2.9 | 0.27; 2.2 |
| Six sites off | 0.41; 3.0 | 0.24; 1.8 |
| 150 commits a second | 0.90; 8.7 | 0.37; 3.2 |
| Launch | 2.5; 21.9 | 0.51; 3.9 |
| Frozen leader | 0.55; 4.6, without writes | 64% timed out, at 150 commits a second: the successor's log was gigabytes behind |

## The real day

The second run on 79 machines, at fc1f1b5, completed: a p99 of 12.0 s, three timeouts in 4,485 queries, and no violation. The
[scorecard](../measurements/scorecard-0.4.0.md) has the targets, and `data/full-fc1f1b5-day-profile.txt` the first leader's profile.

**The prediction from multiplied sites was wrong.** They gave 3.0 s, mostly on the slow links. In the real day the slowest 2% of the queries
spent a mean of 1.7 s refreshing, as predicted, but 8.3 s in `answering`, at the leader. With clones that was 0.2 s.

| The leader's workers, from the file load on | Share of 2.6 cores |
|---|---|
| Decoding replies | 42%, of which a fifth builds the symbol tables |
| Adding them to the sums | 20% |
| A snapshot's bound on unlisted itemsets (`CandidateSearch.computeBound`) | 14% |
| Merging vectors for the cleaner | 11% |
| Listing approximate and converged answers | 7% |

The loop took 0.28 cores, and no collection pause exceeded 115 ms, so 0.2.0's bottleneck is gone. What remains is a hypothesis in two parts:

- `WorkQueue` serves the smallest plan first, and a snapshot of a large tier waits behind its own replies and all work of smaller tiers.
  The waits do grow with the tier: medians of 0.47, 1.2 and 8.6 s.
- The machine had less CPU than its 8 cores suggest. The Java threads stayed at 4.1 to 4.8 cores in every phase of the day, on two leaders and a follower
  alike, while the leader's load average was 17 to 20. Steal time was not recorded, so this is unconfirmed. Record it in the next run.

The reply log did not level. It grew by 1.7 GB a minute, about the rate of the replies, and had one small drop. A forked vector frees nothing until
the cleaner has passed all sites, and that may take longer than this day. The machines had 24 GB of disk for it, less than the manual's 30.
At 19 GB we freed another 7 GB on each, so that low space would not pause the refreshes. Without that, the last three minutes would have been worse.

## The leader was saturated

Both parts of that hypothesis were one cause. The profile counts only Java threads, and misses a quarter of the process: native compression,
the compilers and the collector. By the processes' own CPU times the leader used about 5.7 cores, and the machine's network stack the rest.
Pinning the leader of [multiplied sites](multiplied-sites.md) to four cores reproduced the real day: a p99 of 12.9 s, with 8.4 s in `answering`.
Smallest plan first then gives the deep tier nothing. Steal time on such machines was at most 0.12 cores on five of six coordinators, and 1.7 on
one, so it may have added to that. Clones' shared excesses were not what hid the problem.

The 11% for "merging vectors for the cleaner" were misread too. They were absent sites' vectors, decoded again for each count request.

| Change | Own gain |
|---|---|
| Replies are decoded in parts, straight into the sums; runs of 1; totals that change in shorts | Half the time for each entry ([count-codec.md](count-codec.md#the-leader-turned-out-to-be-bound-by-decoding)), and no allocation |
| A snapshot stores bounds only from the first itemset that can have a width. Below it, an approximate listing is one threshold and one vectorized pass. | One array instead of four. Listing fell from 0.10 cores to below the profile's cutoff of 0.012. |
| The untracked bound scans named items without copying them, and rows only where a surplus applies | Not measured alone. It is still 0.14 cores in a launch. |
| An absent site's polled excesses are filtered where they are read | They were a fifth of decoding its vector. |
| A margin step of a serving tier polls at most 8,000 joins, also after a build | A launch had triggered one step of 337,000 itemsets, which took 94 s and timed out six deep queries. `BulkGrowthTest` fails without the second half of that change, but does not reach the limit of 8,000. |
| A step waits 0.4 µs an itemset for each late site before it settles without them | Not measured alone. Settling without 75 late clones took 100 core-seconds, and deep queries waited 10 to 22 s behind that. |
| Large plans leave one worker free | Beside 40 abandoned cold queries, the slowest warm ones no longer wait 100 to 200 ms in `answering`. Their p99 did not improve (128 ms before, 232 ms after, on a busier machine; one run each), so that script still fails. The stalls now show in all stages, as collection pauses would. |
| Large refreshes are added by the workers; absent sites are decoded after a tier's replies; a lock for 256 rows of excesses | Not measured alone |

Two runs used three coordinators of the real day's machine type and 600 multiplied sites: [455d82f6](../measurements/data/multiplied-455d82f6.txt) and
[85fe9710](../measurements/data/multiplied-85fe9710.txt). None of 59,947 recounted rows was wrong, and no query failed. The second was slower throughout. Its `day` began while the
forecasts were still arriving, and one follower had 1.7 cores of steal time, but I cannot exclude the commits between them. **The real day has not been run again.**

| Phase | Median; p99; slowest, s: first run | Second run | What the slowest wait for |
|---|---|---|---|
| Undisturbed | 0.27; 1.84; 1.91 | | One pause of 1.8 s in the probes, which I did not explain. The p90 is 0.55 s. |
| 150 commits a second, 1,900 queries | | 0.40; 2.95; 5.2 | Deep queries only, with a median of 2.7 s. All others have a p99 of at most 1.3 s. The p99 at fc1f1b5's time was 3.0 s too: that leader was not saturated. |
| `day` | 0.39; 4.0; 18.4 | 0.54; 5.5; 18.7 | Deep queries wait 4 to 12 s for steps at the start of the launch. The slowest is a week's query beside the file load. |
| Expiry | 0.30; 4.2; 4.9 | | The 0.005% tier: 2.5 s for the slow links, and 1.7 s at the leader, which is saturated for 7 s. It was 3.3 s at 12613ab. |
| Frozen leader | 0.59; 4.9; 26.5 | 0.74; 8.5; 9.4 | About 2 s until the client leaves, 1 s of probes, and 1.8 or 4.7 s in `answering`, with idle workers and an unknown cause. The 26.5 s were a download at the frozen leader, since fixed. |

In `day` the leader used 4.0 and 5.3 of 8 cores, and `answering` had a p99 of 0.14 and 0.87 s.

### Why this design does not reach 2 s

Deep queries are 3% of the day, so two thirds of them must end within 2 s, and all events together may add almost nothing.

| Stage of a query for 2 to 4M rows | Limit | Measured |
|---|---|---|
| The last slow link | A commit is 150 KB for all tiers, and about 340 KB at the largest site: 1.4 s of every 4 at 2 Mbit/s, more in a launch | 1.8 s, after which the site lags. That happens to 31% of them without a launch, and 95% with one. |
| Snapshot and line | 76 MB copied and read twice: 30 ms | 0.1 to 0.2 s |
| Download | 12.5 bytes a row at the machines' 60 MB/s: 0.4 to 0.8 s | About 1.3 s, and 2.5 s for the largest in the second run. Sorting and storing precede the first byte. |

So the floor is about 3 s. Reaching 2 s needs half the bytes on the slow links and half the download, and then the expiry and the failover.

| Not built | Estimate |
|---|---|
| Sending once the counts that a tier shares with its parent. A fork's first 1.6M indexes are the parent's itemsets. | 27% fewer bytes, or 0.4 s. It works only while both replies cover the same commits. |
| Coding a change given its parent's | 26% fewer bytes, for two to three times the decoding |
| Storing rows while they are sent | 0.3 s |
| Telling Zstandard the rows' matches through its sequence producer | It takes 240 ns of a row's 650. Levels down to -7 and smaller hash tables gained at most 15% on real rows. |
| Preparing a lagging answer before 1.8 s | It would move 0.6% of the queries from 2.1 to 1.9 s, which is not where the p99 is. |
| Bounding late sites from the sums' own excesses, without their vectors | A predicted superset has no bound there. |

### What the tiers cost a site in real time

This is computed from the measured sizes for an average site. 144 commits of 150 KB, an expiry of 0.7 MB and forecasts of 4.4 MB are 27 MB a day,
or 2.5 kbit/s: 0.12% of the slowest uplink. Each copy spends about 0.15 s on a commit and 3 s on the expiry, or 25 core-seconds a day.
Probes add about 100 bytes for each query.

## The collector failed in the expiry

The pauses of up to 0.34 s had been taken for copying. The log showed failed evacuations. G1 had sized the young generation at 60% of 16 GiB, and humongous snapshots, forecasts and log replies then took the other 6.6 GB before the next
collection. With no free region it promoted the whole young generation, and after 14 s of back-to-back collections it compacted the heap to 2.5 GB.

| Multiplied day of 180 s, one run each | 60% | 20% |
|---|---|---|
| The leader's pauses until its failure, s | 4.8 | 2.6 |
| The longest, ms | 344 | 43 |

Other changes lie between these runs. Regions of 32 MiB would make most of those arrays ordinary, but the options are written before the heap's size is known.

## Many analysts and many commits

These are single runs with multiplied sites and three coordinators of four cores each, on a machine that builds shared.

| Target | Phase | Queries | Median; p99, s | Leader's cores | Outcome |
|---|---|---|---|---|---|
| R9 | `1000-analysts`, after 25 s of 400 | 10,090 | 0.41; 1.53 | 3.6 | 224 a second without a refusal or election. The target is 1.5 s. |
| R9 | The same without that warm-up, profiled, and before the cheaper admission | 6,198 | 1.74; refused | 3.7 | 785 queries failed with `OVERLOADED`. Not repeated. |
| R9 | `1000-analysts:+reconnect` | 5,705 | 1.63; 8.8 | 3.2 | Missed, without a refusal. The time is in transit and retries. The driver needs 10 to 25 ms for a new client, so it may be the cause. |
| R15 | `tills` | 567 | 0.27; 0.70 | 2.6 | Within 1 s, on too few queries. The slowest took 4.8 s. |
| R13 | `600-commits`, two runs | 336 and 274 | 1.9; 7.8 and 11.0 | 3.8 and 3.6 | All thresholds together; 45% had a lagging site. The multiplier was short of CPU too. |

## What `answering` waits for in the real day at 753bae85

This is read from the leader's profile. Neither cause has been changed.

- When the first analysts arrived, three queries spent 0.7 to 1.6 s there. For 1.5 s, about 90% of the workers' samples were in `JoinCodec`, which decodes one bit at a time.
- Deep queries spent up to 0.5 s there in the launch, and one 1.4 s in the file load. `StepPlanner` and a snapshot's `CandidateSearch` each read the sums on one thread, and replies queue behind them. The profile does not show how much of the wait that is.
- That search took 0.27 cores in the launch, against 0.14 in an earlier multiplied day. Half of it merges the [excess table](excess-table.md)'s runs, so the new table may have made it slower.

## Failures

- **The leader ran out of heap in the first real day, which multiplied sites had not shown.** After the deep step, 33 sites on slow links
  arrived one by one. Each arrival changed the set of absent sites and started another computation of 7.8M bounds, and none was
  cancelled. Clones of eight sites arrive in a few groups, which hid it. One computation now runs at a time. It has no test.
- **The same run paused the large tiers' refreshes from the file load on,** because the log's cleaner was behind. Queries past 1.8 s then
  searched all sites in every pass, which took 76% of the loop. That search now runs every 40 ms. The run was abandoned without a
  report: with most large queries timing out, it could not reach 5,000 of them.
- **A count at an earlier answer's cut had negative bounds** if the absent site's vector was later than that cut. The simulation found it after long
  polls had changed its schedules.
- The first bound on refreshes in a burst, 10, was a guess, and the test measured 18. It is now derived from the round trip.

## Considered and not built

| Design | Why not |
|---|---|
| Forecasts summed in advance | Sites expire over 5 s, and a query in between needs the sum of half of them |
| Excesses that follow an expiry in the background | A vector would no longer be a function of one position, on which the followers' sums rely |
| Coding a refresh given each itemset's parent | 26% fewer bytes ([count-codec.md](count-codec.md)), but every decoder would need the plan |
| One reply for all tiers | A third fewer bytes on the slow links. It is the next step for deep queries. |
| Building a lagging answer before 1.8 s have passed | It would shorten the wait by sending older counts for more sites |

## Size

The engine grew from 11,500 to about 17,400 lines, although it was meant to shrink. The reply log's parts, the followers' decoded vectors and searches by
item group have since made it 18,800.

| Lines added | For |
|---|---|
| 1,600 in `storage`, about 1,300 in `tiers` | The reply log, its cleaner, and followers that keep every tier. They replace a part of `state`, which is outside the engine. |
| 600 in `policy`, 900 in `counts`, 200 in `prediction` | Refusals from bounds, the ladder, templates for scoped plans, item rates, incremental absent bounds |
| 500 in `queries` | Progress, and one resolution of scopes and cuts |

`Tier` is still a second policy with mutable fields, and the constants that were to become budgets mostly remain.
