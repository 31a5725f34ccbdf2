# The limits on multiplied sites

10 real sites stood for 600 with 4.6B baskets, with TLS and emulated links without loss. Three coordinators had four pinned cores and 16 GiB of heap each, on
an idle machine of 32 AMD EPYC cores with one disk. [The benchmark](../../benchmarks/README.md#multiplied-sites) shows the leader's costs at 600 sites.
[limits.md](limits.md) has the same events on real sites.

| Event | Phase | Against the run on 80 machines |
|---|---|---|
| X1: a third of the sites return after two minutes of writes | `mass-return` | Harder: they hold 40% of the baskets, 75 of them are of the largest size with 105,000 new baskets each, and the writes go on |
| X2: 14 of 90 days expire at once | `mass-expiry` | Easier: a real site's two copies share 20 cores with the others, and only its primary counts |
| X3: the leader freezes in a launch | `launch-failover` | The same rate, 174,000 baskets a second. Easier: about 1% of its queries reach the deep tier. |
| X4: all coordinators restart | `restart` | Easier: the disk is not full, and the log is in the page cache |
| X5: the reply log's size | All | |

## a05a61e1 against 436d3fc6

Three alternating runs with seed 40867, which nothing was tuned on, and tiers of 39,000, 1.5M and 8.9M itemsets. It shows all changes together. Each run started from its build's snapshot:

```sh
benchmarks/run-multiplied-sites DIRECTORY measure LABEL --seed 40867 \
  undisturbed:seconds=20 mass-return mass-expiry:seconds=30 launch-failover:seconds=42 restart:seconds=25
```

A phase lasts until all three tiers have given an exact answer with all sites, or 75 s for each. The second pair had a profile. For a05a61e1, `TOOLS_CHECKOUT` was bb42c338 with
the benchmark's later changes up to b7902718, so that its clones had the old codecs and link code. **No row has the 1,000 queries that a p99 needs, apart from the outage.**
The virtual cores waited for the host for 300, 18 and 1,152 s in the old build's runs and for 10, 178 and 8 s in the new one's, so the old third run is too slow.

| Run by run; seconds | a05a61e1 | 436d3fc6 | Target |
|---|---|---|---|
| **Undisturbed,** about 180 queries: median | 0.23, 0.24, 0.23 | 0.23, 0.24, 0.26 | |
| p99 | 0.75, 0.86, 1.06 | 1.03, 0.69, **1.50** | 0.5: missed |
| **X1, the outage,** about 1,100 queries: median | 0.53, 0.47, 0.43 | 0.34, 0.33, 0.38 | |
| p99; slowest | 4.7, 3.4, 2.9; 7.4, 7.5, 10.1 | 2.0, 1.9, 2.3; 4.4, 3.7, 4.6 | |
| **X1, after the return,** 300 to 390 queries: median | 0.46, 0.44, 0.46 | 0.38, 0.62, 0.48 | |
| Timeouts | 1, 6, 0 | 0, 0, 0 | |
| Exact: p99 | 21.1, timeout, 22.2 | 10.9, 19.3, 14.0 | |
| Exact: slowest | Timeout, timeout, 25.8 | 23.7, 24.9, 30.0 | |
| Converged or exact line: p99; slowest | As for exact | 2.6, 3.1, 2.6; 3.3, 3.2, **6.3** | As in the outage: met in two runs, by the converged answer only |
| Exact with all sites at 0.05% | 1.7, 4.5, 2.2 | 1.6, 5.0, 2.4 | 5: met |
| At 0.005% | 10.8, 11.7, 13.7 | 10.0, 14.8, 11.1 | 10: missed, no gain |
| At 0.002% | 40, 50, 39 | 37, 48, 44 | No gain |
| **X2,** 510 to 800 queries: median | 0.36, 0.25, 0.45 | 0.27, 0.24, 0.25 | |
| Timeouts | 14, 9, 40 | **2, 6, 2** | None: missed |
| Exact: p99 | Timeouts | 23.0, 30.0, 20.4 | |
| Converged or exact line: p99; slowest | Timeouts | 2.8, 3.2, 3.0; 3.2, 5.2, 4.0 | |
| Exact with all sites at 0.05% | 2.3, 2.0, 3.8 | 2.2, 1.9, 2.2 | 5: met |
| At 0.005% | 27.6, 25.1, 41.7 | 26.1, 26.6, 23.6 | Twice the limit of about 8: missed |
| At 0.002% | Over 100 in each | 66, 84, 68 | Twice the limit of about 46: met |
| **X3,** 310 to 400 queries: median | 0.63, 0.63, 1.41 | 0.63, 0.63, 0.66 | |
| Exact: p99 | 3.0, 3.8, 6.5 | **8.0, 5.2, 6.9** | 3: missed, and **worse** |
| Exact: slowest | 7.6, 7.3, timeout | **Timeout, 11.9, timeout** | |
| Converged or exact line: p99 | As for exact | 4.9, 3.7, 4.1 | |
| Exact with all sites at 0.05% | 1.2, 1.3, 2.7 | 1.9, 1.1, 1.7 | |
| At 0.005%; at 0.002% | 2.5, 2.8, 5.0; 10, 16, 23 | 5.8, 2.9, 10.1; 37, 15, 26 | |
| **X4,** 110 to 170 queries: slowest answer | 21.9, over 26.8, 28.4 | 17.5, 16.4, 17.5 | |
| Timeouts | None; one late refusal of a mistyped threshold | None | |
| From the kill to a leader | 9.7, 9.7, 11.8 | 10.1, 9.7, 8.7 | |
| From then to exact at 0.05% | 7.0, 8.6, 10.9 | 4.9, 4.2, 4.2 | 2: missed |
| At 0.005%; at 0.002% | 11.9, 17.1, 16.2; 16.4, 23.9, 19.7 | 7.8, 7.1, 8.1; 13.2, 12.6, 14.5 | No tier was lost |
| **X5:** the largest reply log, GB | 20.5, 19.8, 22.1 | 20.7, 20.7, 21.4 | |
| The leader's peak over its live bytes, in X1; in X2 | Not reported | 1.44, 1.50, 1.38; **2.03, 2.04, 1.91** | 1.4: missed |
| Answers with a reachable lagging site: X1; X2; X3 | At most 0.3% | 8 to 14%; 9 to 10%; 9 to 15% | |

The oracle found none of 84,422 rows wrong, from the first and third run of 436d3fc6. The day was not run.

**The gain is the converged answer, the outage, X2's timeouts and the restart.** The exact answer with all sites at 0.005% comes no sooner after X1, and hardly sooner after X2.

**X3 is worse just after X2,** against the two old runs on an uncontended host, but [not alone](#x3-alone). Two differences are known:

- X3 follows X2 at once, and X2 ended after 74 to 91 s instead of 121 to 149. The deferred excesses and the cleaner may not have finished. In each run a query at 0.002% was sent 2.6 s into
  the phase, before the freeze, and waited in `counting` for 9 s or until its timeout.
- `JoinCodec.decode` takes 42% of the successor's workers instead of 33%, although its sort is gone. Slow links are now known as such after a reconnection, so more replies have that codec.
  The successor used 3.7 of its 4 cores.

### X3 alone

a05a61e1 and a43e46db in turn, with seed 52817 and `undisturbed:seconds=15 launch-failover:seconds=42`. One run of each build had a contended host, and is in parentheses. The second pair had a profile.

| Run by run; seconds | a05a61e1 | a43e46db |
|---|---|---|
| The virtual cores' wait for the host | 1, 1, (447) | 0, (248), 0 |
| p99 of 350 to 660 queries | 6.3, 4.5, (timeout) | 5.1, (23.9), 3.7 |
| Timeouts | 0, 0, (8) | 0, (2), 0 |
| p99 at 0.05% and above | 2.5, 2.5, (5.3) | 1.6, (8.8), 1.5 |
| Exact with all sites at 0.05%; 0.005% | 2.4, 2.5, (4.7); 3.4, 3.4, (16.8) | 1.5, (4.5), 1.6; 3.9, (28.2), 4.1 |
| At 0.002% | 12.6, 11.4, (over 75) | 14.7, (66.6), 12.5 |
| Undisturbed p99, of 140 queries | 0.57, 0.56, (0.93) | **0.74**, (1.55), **1.04** |

So the failover itself is no slower, and the loss above most likely comes from what the expiry had left. Both builds miss the target of 3 s. The contended runs repeat the full-size run's finding: a leader that lacks CPU falls behind in a launch.
The slowest undisturbed queries are slower in both clean runs. The leader took 0.5 and 0.7 GB of replies in those 15 s, against 0.3 and 0.5; I did not find out why.

### Where the time goes in 436d3fc6

From the second run, for the queries sent after the event.

| | Half; 90%; all of the sites; the answer, for the slowest 1% | Longest stage of those above 2 s | The last site's reply was longest | Leader's cores; in workers; in network threads |
|---|---|---|---|---|
| X1 | 1.8; 5.0; 10.0; 10.4 | 28 refreshing, 16 answering, 7 probing | 75 at the site or on its link, 21 at the leader | 3.7; 1.4; 0.8 |
| X2 | 4.9; 7.1; 10.3; 15.8 | 48 answering, 3 refreshing, 2 counting, 6 timeouts | 25 at the site or on its link, 27 at the leader | 3.9; 1.6 and 0.4 of low priority; 0.8 |
| X3 | 5.1; 5.2; 6.2; 6.4 | 11 answering, 8 refreshing, 2 counting | 25 at the site or on its link, 33 at the leader | 3.7; 1.4; 0.7 |
| X4 | 2.4; 2.7; 3.6; 3.9, from the election | 36 retrying, 1 confirming | 17 at the leader; for 25 none was in progress | 3.9; 1.1; 0.8 |

**The leader is saturated in all four, and the waits have moved to it.** What stands in the way:

- **X2: excesses.** The largest site now computes its refreshes in 4.1 and 16.4 s, where b8571ebf needed 9.0 and 35. They have up to 1.85 and 9.56 MB, or 7.4 and 38 s at 2 Mbit/s, which gives the limits above.
  But a deep reply then waits 15 s at the leader, whose workers spend 67% in `addExcesses` and 32% in `ExcessPartition.moveTail`. Deep queries spent up to 25 s in `answering`, and several timed out there.
- **X1: the same queue and the slowest links.** A deep query spent 17 s in `answering`, and one of the middle tier 6 s. `addExcesses` has 37% of the workers, and the join codec 22%.
- **X4: the first seconds of a cold JVM.** The smallest tier is ready 0.9 to 2.0 s after the election, but the first queries spend 2.6 s in `confirming` and 1.1 s in `probing`, beside 0.6 cores of compilation.
- **X5:** X2 brings 6 to 7 GB of replies in about a minute, and the log takes nearly all of them before the cleaner frees any.

## Where the time goes in 0.5.0

One run of a05a61e1 with a profile: `measure undisturbed:seconds=25 mass-return mass-expiry launch-failover restart`, with seed 11 and tiers of 39,000, 1.5M and 8.5M itemsets.
The rows have the queries sent after the event. A query times out after 30 s. Times are seconds.

| | Queries | Median; p99; slowest | Timeouts | Above 2 s | Half; 90%; all of the sites, for the slowest 1% | Leader's cores, of 4 |
|---|---|---|---|---|---|---|
| Undisturbed | 231 | 0.25; 0.93; 0.94 | 0 | 0 | | 2.6 |
| X1, during the outage | 1,030 | 0.60; 3.5; 6.3 | 0 | 20 answering, 15 refreshing, 4 others | | |
| X1 | 348 | 0.45; 10.0; 28.4 | 0 | 34 refreshing | 0.1; 4.5; 24.0 | 3.8 |
| X2 | 921 | 0.25; 26.6; timeout | 2 | 74 refreshing | 12.6; 17.4; 26.5 | 3.6 |
| X3 | 315 | 0.51; 1.7; 2.0 | 0 | 1 refreshing; 5 earlier ones retrying, up to 3.0 | 0.1; 0.3; 2.0 | 3.5 |
| X4 | 250 | 0.23; 26.1; 26.9 | 0 | 44 refreshing, 5 counting | 16.5; 16.6; 16.9, from the election | 3.5 |

The median query had half, 90% and all of its sites after 0.07, 0.10 and 0.2 to 0.4 s in each event.

| From the event to an exact answer with all sites | 0.05% | 0.005% | 0.002% | Limit | How it is counted |
|---|---|---|---|---|---|
| X1 | 2.8 | 10.5 | 46.2 | 0.8; 2.6; 9 | The largest site on 2 Mbit/s: 0.7 s for a handshake, a probe and a request, and then 26, 443 and 1,575 KB in turn ([a day's baskets](../decisions/join-codec.md#what-else-could-shorten-a-slow-links-refresh)) |
| X2 | 3.1 | 30.7 | Over 120 | 0.5; 6; 35 | An estimate for the same link: 0.8 bytes for each itemset, tier after tier, if counting overlapped with sending |
| X3 | 1.5 | 2.3 | 5.8 | 1; 1.3; 2 | 0.6 s until an election, a probe and a request, and one commit's refresh on that link |
| X4 | 18.2 | 27.3 | 34.6 | 8.6; 9; 11 | The election at 8.2 s, a probe and a refresh, and an estimated second or two to read the larger checkpoints |

**X1 is the leader's saturation and a tail.** The real sites computed a catch-up in at most 4.1 s. The leader had no idle core: 1.67 in workers, 0.84 in network threads,
0.31 in the loop and 0.29 on disk.

**X2 waits for the sites first, and then for the leader.** A real site's refresh took up to 32.6 s, and eight were refused after 21.7 s. 7.9 GB of replies arrived in 130 s.
A deep refresh of 169 sites spent a mean of 0.5 s on the link and 40.5 s at the leader.

**X3 did not reproduce the p99 of 10.8 s.** Only two of its queries were below 0.005%.

**X4 mostly waits.** The tiers were restored one after the other, with 1.2 cores of workers: a scoped one of 163 itemsets at 12.8 s, four of 45,000 from 15.0 to 20.5 s, the 1.5M tier at 25.0 s and the
deep one at 32.3 s. Compilation took 0.7 cores, and TLS handshakes 0.8 in the first seconds.

**X5.** The log grew from 8.7 GB to 13.7 in X1 and 19.5 in X2, and ended at 14.2.

| Share of the leader's workers | X1 | X2 | X3 | X4 |
|---|---|---|---|---|
| Their cores | 1.6 | 1.7 | 1.1 | 1.2 |
| Adding replies, `CountSums.addEncoded` | 45% | 63% | 47% | 76% |
| Of which excesses, `addExcesses` | 23% | 43% | 22% | 36% |
| Of which `ExcessPartition.mergeIntoBase` | 10% | 23% | | 14% |
| Slow links' refreshes, `JoinCodec.decode` | 21% | | 33% | |
| Merging a vector's records, `ReplySum.add` | 17% | | | |
| `AbsentBounds.addSite`, although no site was off | | 17% | | |

An empty cell is below the profile summary's cut-off. Each follower used about 3 cores in X1 and X2: 0.8 to 1.4 for its sums, and 1.1 to 1.3 for cleaning the log.

## Choices in the benchmark

- **Whole real sites go off in X1.** A clone's refresh is otherwise the sum of cached single commits, so no site would compute a catch-up. While all its clones are off,
  the multiplier records no position of a real site, which then answers one request for the two minutes.
- **The clones see X2 as one commit.** The multiplier holds the real sites' 14 to 42 commits back until all are acknowledged.
- **The clock of X3 and X4 starts when the hosts confirm the pause.** A host first writes its profile, and a query sent meanwhile would be answered by the old leader.
- **A phase waits for the coordinators that it has restarted.** At first X4 paused two coordinators while the third still waited for them to become ready, and hung.
- **The three tiers are timed in turn,** so that a waiting deep query does not compete with the smaller tiers. A later time is thus at least the earlier one.
- **Analysts start in the middle of their sequences.** The profiled run of 0.5.0 still lacked that, so only 0.4 to 1% of its queries were deep. In X1 they are now 3%, as in the day.
- **A clone keeps its uplink through an outage.** A new one connected at once, and had forgotten that its link is slow.
