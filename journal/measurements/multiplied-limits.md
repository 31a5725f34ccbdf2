# The limits on multiplied sites

10 real sites stood for 600 with 4.6B baskets, with TLS and emulated links without loss. Three coordinators had four pinned cores and 16 GiB of heap each, on
an idle machine of 32 AMD EPYC cores with one disk. [The benchmark](../../benchmarks/README.md#multiplied-sites) shows the leader's costs at 600 sites.
[limits.md](limits.md) has the same events on real sites.

| Event | Phase | Against the run on 80 machines |
|---|---|---|
| X1: a third of the sites return after two minutes of writes | `mass-return` | Harder: they hold 40% of the baskets, 75 of them are of the largest size with 105,000 new baskets each, and the writes go on |
| X2: 14 of 90 days expire at once | `mass-expiry` | Easier: a real site's two copies share 20 cores with the others, and only its primary counts |
| X3: the leader freezes in a launch | `launch-failover` | The same rate, 174,000 baskets a second. Easier: few queries reach the deep tier in 54 s. |
| X4: all coordinators restart | `restart` | Easier: the disk is not full, and the log is in the page cache |
| X5: the reply log's size | All | |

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
