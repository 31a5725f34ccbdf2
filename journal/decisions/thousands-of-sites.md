# Thousands of sites

R14 asks for 6,000 sites with the baskets of 600: a p99 of 2 s down to 0.005%, with 1% of the sites off and an expiry, and at most twice the leader's CPU.
**With aggregators, the CPU and the p99 outside the expiry are met. The expiry is missed, at 5.9 s.**

## Method

[Multiplied sites](multiplied-sites.md) with 4.5B baskets (seed 7), 40 analysts, 1% of the sites off, a commit of each site every 25 s, and no count-ahead. One coordinator has 4 cores of an
AMD EPYC, and so merges its log without followers. Links are emulated without loss. Each column is **one run**, with fewer queries than a p99 needs. The runs of one commit shared a
machine of 32 cores, with at most 0.1 cores of steal time. No recounted row was wrong, of 29,465 before and 39,249 after.

```sh
export SITE_COUNT=6000 AGGREGATOR_COUNT=12 COORDINATOR_CPUS=0-3 LOAD_CPUS=4-18 SITE_HEAP=2500m TOOL_HEAP=8g SETTINGS='{"countAhead":false}'
benchmarks/run-multiplied-sites /srv/bench up .
benchmarks/run-multiplied-sites /srv/bench run x --seed 7 --settle 10 --check undisturbed:+outage:seconds=50 \
  undisturbed:+outage:analysts=1:seconds=150 undisturbed:+outage:seconds=81 expiry:+outage:commits=24
```

## Result

Before is b8a9c203. After is 753bae85 with the small tier's dense bytes, so it also has other work on the codecs, the excess table and the sums' queue.

| Before → after | 600 sites | 2,000 | 6,000; after with 12 aggregators |
|---|---|---|---|
| Steady: queries | 471 → 568 | 465 → 562 | 438 → 719 |
| Median, s | 0.17 → 0.16 | 0.25 → 0.24 | 0.51 → 0.46 |
| p99, s | 0.51 → 0.63 | 0.55 → 0.54 | 0.96 → **0.76** |
| Leader's cores | 1.16 → 1.40 | 2.24 → 2.07 | 3.58 → **2.06** |
| Of those: network; event loop; cleaner, after | 0.40; 0.25; 0.24 | 0.88; 0.41; 0.27 | 0.18; 0.53; 0.72 |
| p99 in the first minute after the build, s | 0.67 → 0.76 | 0.97 → 0.85 | 16.3 → **1.21** |
| Expiry, about 300 queries: p99, s | 1.91 → 2.08 | 2.38 → 2.26 | 9.78 → **5.85** |
| The same at 0.05% and above | 0.99 → 0.97 | 1.66 → 0.95 | 5.64 → 1.85 |
| Leader's cores | 1.95 → 2.22 | 2.80 → 2.91 | 3.60 → 2.72 |
| Cold 0.005%: s | 39 → 42 | 69 → 61 | 173 → 146 |
| Its replies, GB | 1.1 | 3.2 | 8.1 |
| Live heap at the end, GB | 0.49 → 0.53 | 0.58 → 0.63 | 1.07 → 0.78 |
| Disk after the expiry, GB | 2.0 → 2.0 | 6.1 → 5.4 | 13.7 → 12.6 |

- The leader's resident memory is 18 GB at every size, with a fixed heap of 16 GiB. An aggregator for 500 sites used 0.27 cores and 1.8 GB.
- **The steady figures at 6,000 sites are not like for like.** After a build and the forecasts, the cleaner merges for minutes at 1.3 to 1.6 cores. The later run waited 150 s for that, and the
  earlier one did not. Without the cleaner the leader had 2.26 and 1.34 cores. In its first minute, the later run had 3.37, which is 1.9 times that minute at 600 sites.
- **600 sites look slower afterwards, and one run cannot exclude that.** The multiplier also needed a quarter more CPU for the same messages, so the second machine was probably slower.
- A background step of about 75,000 itemsets follows the build. Its backlog caused the 16.3 s. It now takes 13 s, and so ended at the start of that minute or before it.
- A second expiry, 75 s after the first, had a p99 of 10.5 s. Most forecasts were missing by then, and its replies were 2.0 GB instead of 0.75.
- Not measured: 6,000 sites with three coordinators, a failover, a lost aggregator, count-ahead, and packet loss. Only the simulation has the faults.

## Where the time went, and what each change gains

| Cost at 6,000 sites | Change | Own gain |
|---|---|---|
| A step's reply took 7.1 ms for 60,000 counts, of which 70% found each polled candidate in the excess table | An excess is a function of the count, so `PolledExcesses` sums them by plan index, and the next read subtracts them once | 2.2 ms. The step takes 13 core-seconds instead of 42. |
| A snapshot waited for all 6,000 replies to a step, although answers use the previous version | `HeldReplies` queues 16 MB at a time. A site with a commit to count, or behind the settled version, goes first. | Alone it gained nothing without aggregators: `answering` had a p99 of 13.5 s before and 16.6 s after, because 240 sites a second commit. With the row above it had 1.5 s. The later two runs had steal time. |
| 12,000 connections: heartbeats, and 20,000 probes a second | Aggregators, which already combined both, but had never been measured | The network threads fall from 1.07 to 0.20 cores, in runs side by side. The plan is sent 12 times instead of 6,000. |
| Each waiting query swept all sites ten times a second | Reachability changes only by an event or the maintenance, and the directory lists the unreachable sites. A cut is two arrays. | Queries fall from 18% to 8% of the event loop. **The loop as a whole did not fall measurably:** 0.60 cores before, 0.53 after. |
| A small tier's expiry was entropy-coded | Dense bytes on fast links, as for large tiers | Unit, 37,000 counts: 206 to 299 µs before, 141 to 179 after, in 14% fewer bytes. A site with a third of those baskets sends 10% more. |
| Small excess changes of an expiry were never deferred | They are, behind a backlog | Not measured alone |
| Count-ahead would have stored about 45 GB for the deepest rung | It ends at 12 billion itemsets times sites | A policy test only |

## Why aggregators do not add the replies

The design proposed that. The profile did not call for it first, and it would not remove the expiry's largest cost.

- Each site's vector must still be stored, replicated and merged, and the followers add single replies.
- Most of a step's cost was the same work for every site, which the leader now does once.
- Over half of an expiry is its forecasts. The leader stores those, and an aggregator stores nothing.
- Clones of eight sites have the same excesses, so sums of them would shrink far more than real ones. This benchmark cannot judge that design.

It would pay for a cold build, which occupies 2.5 of the leader's cores for 146 s.

## The expiry's limit

All sites expire within 5 s, and a query needs every one that precedes its probe.

| Work before an answer | For each site, ms | Core-seconds |
|---|---|---|
| Its forecast: decompressing 0.8 MB, and subtracting 1.6M values | 1.5 | 7.7 |
| The large tier's other counts, presumably most of them from small sites, which decline forecasts | 0.6 | 3.6 |
| The small tier | 0.45 | 2.8 |
| Event loop, network and disk, at 1.5 cores | 1.3 | 7.5 |

That is 4.3 cores for 5 s, without the collector and the compilers, and the leader has 4. So even a perfect schedule would leave a backlog of about a second after a lagging query's 1.8 s.
The measured backlog is 4 s: the samples show only 1.3 to 2.1 cores for the workers, and I did not find out why. Another 22 core-seconds of excess changes follow in the background.

| Next step | Estimate |
|---|---|
| Forecasts without compression | Decompressing is a third of the workers' time. They would take 4.8 GB instead of 1.3. |
| The followers add the forecasts of the sites that expire within 0.2 s, and send one vector | Up to 7 core-seconds. They have the forecasts and idle cores. |
| The automatic window spreads the sites over 8 ms each | No burst at all, but the window is mixed for 48 s. It would also make this benchmark easier, so it is no answer to R14. |

## Failures and wrong guesses

- **Half as many probes without aggregators** lowered the network threads only from 1.07 to 0.96 cores, and raised the median from 0.52 to 0.73 s. Removed.
- **A cache that each heartbeat invalidated** cost as much as the one that expired every second: a tenth of the loop, in cache misses. An unchanged heartbeat now writes only its time.
- **32 held replies for each turn of the event loop** made a step of 247 itemsets take 8 s on a busy leader. The limit is now in bytes.
- **More deferral made one expiry worse,** 12.7 s, because all deferred changes were then added at once, presumably for a checkpoint. No later run did that.
- **A real first start never ended.** With 6,000 real sites on one machine, `cluster start` still waited after 160 s, which multiplied sites had not shown. Until the settings were stored,
  each changed heartbeat listed all members, and each pass sent all statuses to the store again. In a simulated start of 1,200 sites the former was 9% of all samples, and is now absent.
  No test fails without that change. At 401e1db0, `cluster start --sites 6000 --aggregators 12 --site-processes 16` was ready after 35 s on 24 cores, with 17 GB of memory in use.
  It loaded 1.2M baskets in 30 s, and a first query at 1% took 7.2 s and equalled `mine`. That is one run.

## What ends the design at 20,000 sites

These are extrapolations from 6,000, for the same baskets and commit period.

| Limit | At 20,000 |
|---|---|
| **The one event loop.** Heartbeats, commits and sweeps take 0.39 cores at 6,000 with a single analyst. | 1.3 cores. This ends it first, between 11,000 and 15,000. Aggregators would have to report only changes, and answer a probe with one bit for each site. |
| Rounds of probes are 50 µs a site apart | A second, which is half of the target |
| The expiry | 70 core-seconds in 5 s. About half of the sites have fewer than 2,048 baskets a day, and decline forecasts. |
| The quota at 0.005% | 7 baskets. Below 8 no excess change is deferred, and quotas prune ever less. |
| The reply log, at 2 MB a site | 42 GB, and eight minutes for a cold build. Count-ahead stops near 0.01%. |
| The cut in each answer | 300 KB of JSON |
