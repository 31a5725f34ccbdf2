# The limits: a wide return, a large expiry, a frozen leader and a restart

## The questions for separate machines

Clones do no counting and lose no packets, and one machine holds only about four full-size sites with a deep tier. So:

1. **With 64 full-size sites that count, share machines and have real delay and loss, what do queries wait for in each event, before and after the changes?** That takes 14 machines, and also rehearses the scripts.
2. **At 600 real sites, does any query still time out in these events, and does the real day meet R1?** No smaller cluster has both the sites' counting and the leader's load of 600 sites.

At 600 sites, 188 of 3,402 queries of the four events timed out. The day's p99 is 1.97 s, but its slowest query took 15.5 s. No check found a violation.

## Method

`replay --workload limits --query-timeout 30` ([events](../../benchmarks/README.md#the-limits)), on virtual machines with 8 AMD EPYC cores and 32 GiB, laid out as in [waits.md](waits.md#method): 7.5M baskets a site, both copies
of a site on one core for each 7.5M, and links of 50, 10 and 2 Mbit/s with real delay and loss at an MTU of 60,000. Time is compressed 150 times. The outage was a network partition of 120 s. Each figure is from one run, on new machines,
so these runs do not alternate; [multiplied-limits.md](multiplied-limits.md) has the alternating ones.

A wait ends with the last byte of the exact result, or of the converged one while sites are unreachable. "Converged" is the wait for the first converged or exact line, without a download.
The workload is harder than the table of 0.5.0 that set the targets in one respect: it has the day's scoped queries and count requests too.

## 64 sites

A quarter of these sites have 2 Mbit/s, against a twentieth at full size. The 22 sites that were cut off include all of those. Seed 40961. Reports: [0.5.0](data/mid-a05a61e1-limits.txt) and [its waits](data/mid-a05a61e1-limits-waits.txt);
[48e1f2b5](data/mid-48e1f2b5-limits.txt), which has only the first of the changes, and [its waits](data/mid-48e1f2b5-limits-waits.txt). 10.8M and 14.9M rows were recounted.

| Seconds; 0.5.0 → 48e1f2b5 | p99 | Slowest converged | Timeouts | Exact with all sites at 0.05% | 0.005% | 0.002% |
|---|---|---|---|---|---|---|
| X1, the return | 24.6 → 5.7 | Over 30 → 2.2 | 5 → 0 | 8.8 → 0.8 | 13.0 → 6.3 | 56 → 28 |
| X2, the expiry | Over 30 → 16.5 | Over 30 → 2.1 | 19 → 4 | 11.8 → 4.0 | 21.9 → 16.6 | 165 → 62 |
| The launch, before X3 | Over 30 → 1.8 | Over 30 → 1.8 | 10 → 0 | | | |
| X3, the frozen leader | 2.6 → 1.8 | 9.8 → 2.3 | 0 → 0 | 2.3 → 2.6 | 2.8 → 2.7 | 9.8 → 5.4 |
| X4, from the kill | 15.7 → 7.5 | | 0 → 0 | 14.5 → 7.0 | 16.8 → 9.3 | 21.7 → 12.7 |

In both runs, X4 also had one mistyped threshold whose refusal took over 3 s. Every timeout was a query below 0.005%, mostly waiting for a site on 2 Mbit/s.

**The link is X2's limit.** The largest slow site sent 1.5 MB for the middle tier and 6.3 MB for the deep one, which is 31 s. It took 45 s, because it counts before it sends. Another site took 60 s: its long poll had met the first
of the expiry's commits, and that reply of 2.4 MB was sent and then discarded. 7d0d7fe6 and 231a8cfc address that.

I first blamed X4's 6.6 s in `refreshing` on a slow site's reconnection, because the stage named one. It was the wait for the middle tier's restore.

A day on the same machines had a p99 of 1.83 s and a slowest query of 5.4 s, whose chain of small steps led to [C860](../bugs/coordinators/c860-full-sites-end-the-prediction.md). Its check had not ended 70 s after the day, when I gave the machines up.
I suspected that a retired site's refusal had ended a writer, but two local days and the full one finished theirs within seconds. The cause is unknown, and that day is unchecked.

## 600 sites

b57f5ebb on 79 machines, with seed 57329, which nothing was tuned on: the day, and then the four events. Reports: [the day](data/full-b57f5ebb-day.txt) and [its waits](data/full-b57f5ebb-day-waits.txt);
[the events](data/full-b57f5ebb-limits.txt) and [theirs](data/full-b57f5ebb-limits-waits.txt). One recording covers both, so the tables by tier mix them, and the day's phase `return` includes the events.
Every write and cut was checked. 16 whole results of the events, with 21.8M rows and the deep tier among them, were recounted; none of the day's was.

**Three things differ from the target deployment.**

- The machine that led from second 90 to 395 of the events had a steal time of 44 to 60% throughout. It had 1 to 5% when it led the day. So X1, X2 and the launch ran on about half a leader, and X3 and X4 began with what that left behind.
- The sites that the day stops shared three machines, with 1.6 GiB of heap for each process. Their capacity ended count-ahead at a plan of 6.7M itemsets, against 10.2M in the last day of 0.5.0 ([count-ahead-depth.md](../decisions/count-ahead-depth.md)). That makes the deep tier cheaper.
- Before X4, a file filled each coordinator's disk up to the last 3.5 GB, of which 1 GiB is the reserve.

I did not repeat the events on another leader. The budget allows one more run at this size, which belongs to the final code.

### The day

5,908 queries had a **median of 0.37 s, a p99 of 1.97 s and a maximum of 15.5 s**; the last day of 0.5.0 had 0.43, 2.14 and 9.6. None failed, and 5.3% had a reachable lagging site. The sites' steal time was 2%, against 5 to 9% then,
so the difference is not the changes' own gain. A converged answer may now also bound a late site that it used to wait for, and such answers are among the 5.3%.

| Phase | Took | Limit | Half; 90%; last of the sites | Up to the 90%, the time was | Why the last were last |
|---|---|---|---|---|---|
| Typical query at 0.05% and above | 0.28 | 0.13 | All tiers, in the launch: 0.06; 0.09; 0.29 | Waiting for round trips | The slowest round trip |
| Typical query down to 0.005% | 0.49 | 0.17 | The same | The same | A commit in transit on a slow link |
| Typical query below 0.005% | 1.01 | 0.8 | | The same | More work on a slow link; 24% let a site lag |
| Slowest 1% in the failover | 2.9 to 4.5 | 1.83 | 0.2; 0.4; 1.9 at the successor | Up to 1 s until the retry | Waiting for the successor: 0.6 s in `answering`, and up to 0.8 s for a download |
| Slowest 1% in the expiry | 3.7 to 15.5 | 1.83 | All at once | Waiting for the leader | A fork of the deep tier, for 0.002% |

The limits are those of [waits.md](waits.md#the-first-run). The leader computed 55 to 78% of the time, a follower 27 to 44%, and the sites 11 to 28%; no machine waited for its disk more than 1%.

51 queries took over 2 s, where 59 are allowed: 26 in the first 8 s of the failover, 17 in the expiry, 5 after the idle count-ahead, and 3 others. Two took over 5 s. Both asked for 0.002%, just below the deep tier's support of 0.00206%,
and waited in `counting`; from the log, for a fork that took no step. e2b256be answers such a threshold from the tier's margin. Its gain is not measured.

An exact answer came 5.8 s after the last absent site was reachable (R7: 5 s). The acknowledgement p99 was 70 ms (50 ms), the log stayed below 12.7 GB (R11: 12 GB), and count-ahead took 157 s (90 s).

### The events

| | Queries | Median; p99 | Timeouts | Slowest converged | Exact with all sites at 0.05%; 0.005%; 0.002% | Target | [Limit](multiplied-limits.md) |
|---|---|---|---|---|---|---|---|
| The outage, with a failover | 875 | 0.88; 9.1 | 0 | 15.8 | | | |
| X1 | 487 | 0.93; over 30 | **14** | 7.4 | 1.9; **11.3**; 52 | 5; 10 | 0.8; 2.6; 9 |
| X2 | 382 | 1.40; over 30 | **40** | 12.6 | 4.4; **59**; over 300 | 5; twice the limit | 0.5; 6; 35 |
| The launch, before and after X3 | 480 | | **26** | Over 30 | | | |
| X3 | 128 | 3.16; over 30 | **53** | Over 30 | 9.8; 45; 148 | A p99 of 3 | 1; 1.3; 2 |
| X4, from the election | 668 | 0.34; over 30 | **55** | Over 30 | **4.6**; 7.5; 52 | 2 | 0.4; 0.8; 3 |

The election came 10 s after the kill. No query at 0.05% or above timed out, and no tier of the default scope was lost. X5 is missed: the log reached 23.9 GB, which is 2.8 times its live data.
The run of 0.5.0 that set the targets had 61 timeouts, with another generator and driver and a leader that had idle cores. So **this run shows no gain at full size, and does not exclude a loss.**
[Alternating runs on multiplied sites](multiplied-limits.md) have fewer timeouts in X1 and X2 and a faster X4, but a worse X3: its p99 was 8.0, 5.2 and 6.9 s, against 3.0, 3.8 and 6.5.

| | Half; 90%; last of the sites, for the slowest 1% | Leader: computing; steal | Followers; sites computing | Why the last were last |
|---|---|---|---|---|
| X1 | 3.0; 5.7; 8.2 | 46%; 46% | 7 to 10%; 19% | Waiting for the leader's workers |
| X2 | 15.8; 18.2; 21.8 | 45%; 47% | 6 to 8%; 36% | The same. All 40 timeouts were in `answering`: the replies had arrived, and were not added yet. |
| X3 | 52; 52; 53 | The successor: 77%; 7% | 40%; 79% | More work: the successor asked all sites for the expiry again |
| X4 | 11.4; 11.6; 12.6 | 80%, and later 20 to 40% | | Waiting for the cleaner, with paused refreshes |

### What stands in the way

1. **The leader's CPU, in X1 and X2.** Its machine had no idle time, while both followers were over 90% idle. Nothing moves the leadership away from a slow machine.
2. **Followers that fall behind.** That leader sent each of them 1 to 9 MB/s while its log grew by up to 120 MB/s, so they lacked 10 GB when it froze. The successor's tiers were from before the expiry. I did not find out whether the machine's tunnel
   or the delay-based window of the transport set that rate.
3. **The cleaner waited for those followers,** 30 s for each vector, and then for followers with full disks. The log never shrank, and at the end the middle tier's refreshes were paused too. That is [C940](../bugs/coordinators/c940-cleaner-waits-for-followers.md), fixed after the run.
4. **The slow links,** once those are gone: at 64 sites they alone exceed the timeout of 30 s in the deep tier.

These remain as [C941](../bugs/coordinators/c941-timeouts-at-the-limits.md).

### What I would do differently

Neither smaller setup showed 2 or 3. With 64 sites the leader has a tenth of the work, and multiplied coordinators copy their log over loopback. The simulation's logs never lag by the 32 MiB at which the cleaner waits.
A rehearsal needs a leader with half of its cores and a limited link between the coordinators. The next full run also needs four machines for the sites that the day stops, and should read each coordinator's steal time before it starts.
