# Multiplied sites

## The problem

The leader's collapse in the real day showed only with 600 full-size sites, on 76 machines, at ten core-hours a minute. With 32 sites
the same day had 1.2% timeouts instead of 29%, and 600 tiny sites send no large replies. A redesign of the leader needs dozens of runs.

## Options

| Option | Outcome |
|---|---|
| Synthetic replies | Not built. Growth follows from the excesses, so invented ones would decide the result, and no answer could be checked. |
| Record a real run and play it back | Not built. Plan versions and positions depend on the leader's timing, which is what changes. |
| Compose the reply for a range from those of single commits | Not built. It would decode vectors and forecasts, and break with each change of the protocol. |
| A proxy that presents each real site as many, and caches replies by request | Built. It reads probes and heartbeats, and the site, node and id of other messages. |

Decisions within the proxy:

- **The real sites are members of the same deployment,** and the multiplier takes the place of an aggregator. The first clone of a site has its name
  and certificates, and relays assignments, active plans and plan chains unchanged. So epoch confirmation needs no code in the benchmark.
- **Clones follow the real site within one commit period.** A site's counts stand at one position, and every distinct range costs it a move. Clones with
  independent histories would make it rewind all the time. As it is, a real site computed 1 of 58 replies at 150 commits a second.
- **A cached reply is delayed by the real site's service time.** Otherwise an expiry would arrive seconds early, and without its stragglers.
- **Inserts pause before an expiry,** until all clones are at one position. With two positions, a real site would have to undo its expiry and count it again.
- **No flash sale.** At one of 8 real sites it would be a sale at 75 clones, and its pairs would be frequent in the whole chain.

## The release 4f7a00b

Eight real sites with 60M baskets (seed 1, local model) stood for 600 with 4.5B. Three coordinators had 8 cores each, the real sites 16, the multiplier 6
and the analysts 6, on virtual AMD EPYC machines with an MTU of 60,000. Links were emulated without loss. It is one run, in this order; the last three phases
followed three minutes after the others, on the new leader. The [reports](../measurements/data/multiplied-4f7a00b.txt) and the [profile](../measurements/data/multiplied-4f7a00b-profile.txt) are complete.
"600 real" is the profiled run on 76 machines, whose data came from another generator.

| Phase | Queries | Median; p99, s | 600 real | Leader's cores; loop | 600 real | Files | `selectVectors` in the loop |
|---|---|---|---|---|---|---|---|
| Count-ahead | | 212 s in all | About 240 s | 2.9 | | | |
| Undisturbed | 619 | 0.24; 0.88 | 0.42; 0.76 | 2.3; 0.35 | 2.3; 0.36 | 12,000 | |
| 400 analysts | 2,713 | 0.38; 1.7 | 1.1; 5.2 | 4.9; 0.57 | 4.1; 0.50 | 16,000 | |
| Expiry | 331 | 0.26; 8.8 | 0.50; 14.1 | 4.9; 0.31 | 5.2; 0.32 | 20,000 | |
| Deep and scoped | 546 | 0.36; 2.9 | 0.57; 4.8 | 3.5; 0.48 | 3.9; 0.60 | 32,000 | |
| Six sites off | 540 | 0.41; 3.0 | 0.61; 4.3 | 3.8; 0.47 | 3.8; 0.69 | 45,000 | 12% |
| 150 commits a second | 468 | 0.90; 8.7 | 1.0; 7.0 | 5.3; 0.52 | 5.2; 0.73 | 101,000 | 25% (real: 40%) |
| Launch, 90 s | 458 | 2.5; 21.9 | 14.7; 22% time out | 5.1; 0.61 | 3.4; 0.76 | 192,000 | 46% (63%) |
| Launch at 20 a second | 502 | 0.65; 4.1 | 6.0; 25.7 | 4.6; 0.63 | 3.7; 0.88 | 187,000 | 56% (84%) |
| Leader frozen | 507 | 0.55; 4.6 | 3.3; 5% time out | 3.8 | 4.4; 0.40 | 187,000 | |
| **The launch again, 180 s** | 414 | **10.6; 30% time out** | | 4.3; 0.81 | | 254,000 | 69% |
| Then at 20 a second | 75 | 55% time out | | 4.7; 0.72 | | 252,000 | 71% |
| Then 600 commits a second | 77 | 18.7; 27% time out | | 4.3; 0.79 | | 366,000 | 65% |

The oracle found none of 85,126 rows of 84 results wrong, from the phases up to the frozen leader.

The collapse appears with the same cause, idle cores and the same wrong error code, once the leader holds about as many files as the real one did (248,000).
I had expected 90 s of launch to be enough. It was not: the leader was younger, and the tiers were smaller (41,000, 1.6M and 9.0M itemsets against 36,000,
1.8M and 11.3M). The second launch repeated items that were partly tracked already and made only one expansion step in 213 s, so age alone accounts for
much of it, or growth starved; the run does not tell these apart.

The expiry sent 1.64 GB (2.0 GB in the real run), and the new leader received 1.69 GB again (1.7 GB).

## Limits

- **It is easier than the real thing,** by a factor of 1.4 to 6 in the p99 of five phases before the collapse, and a little harder in two. There is no loss, analysts keep their connections,
  replicas fetch no plans, and 8 sites have fewer distinct excesses than 600. A target that is met here still needs the run on separate machines.
- **The real sites can become the bottleneck.** Their refreshes had a median of 20 to 60 ms outside the expiry. At 600 commits a second under the collapsed leader the p99 was
  15.7 s, probably because clones were so far apart that a move became a recount. The report prints these times for every phase.
- In the expiry, the real sites computed 48 refreshes where 24 would do, with up to 7 s. A large site expires its day in several batches, and I presume that the clones saw two positions.
- The multiplier used 0.3 to 1.9 cores.

## Reproducing the real day on one machine

The real day at fc1f1b5 had a p99 of 12 s, with 8 s in `answering`, where multiplied sites had given 3.0 s and 0.2 s. There were three suspects: less CPU
than the leader's 8 virtual cores suggest, its 53M distinct excesses, and the day's events. `run-multiplied-sites` puts one coordinator with a 16 GiB heap
and the thread pools of 8 cores on pinned cores of a 32-core AMD EPYC (Zen 5), which other work shared. The phase `day` has the events that clones can have.

| eae9d2b8, one run each ([reports](../measurements/data/multiplied-eae9d2b8-day.txt)) | Queries | p99, s | Median below 0.005% | `answering`: p99; slowest 2% | Lagging | Leader's cores |
|---|---|---|---|---|---|---|
| The real day, 79 machines | 4,485 | 12.0 | 8.6 | 8.2; 8.3 | 14.7% | About 7.1 of 8 |
| `day` on 6 cores, the first after count-ahead | 714 | 6.6 | 5.1 | 1.2; 1.6 | 15.5% | 5.7 |
| **`day` on 4 cores,** the second | 704 | **12.9** | 12.3 | **7.9; 8.4** | 10.7% | 3.9 |

**It is saturation.** Work of the smallest plan goes first, so a leader without an idle core starves the deep tier's snapshots. The earlier multiplied run
had 4.9 of 8 cores in use. Four of these cores are a calibration against one real run, not a model of its machine.

| Wrong guess | What was measured |
|---|---|
| Steal time held the real leader's threads at 4.1 to 4.8 cores | The profile undercounts. On 6 cores it showed 4.64 where `/proc` had 5.71: it misses the compiler (0.18), the collector (0.23) and part of the result threads (0.60 of 0.99), presumably native compression. The real process had used about 7.1. The phase log now has every native thread, and the steal time. |
| Distinct excesses are needed | The stage appears without them. |
| A clone can safely add excesses, because a higher cap is sound | Each clone repeated a tenth of a step's excesses for other candidates. But an excess is also a *lower* bound, for a site that lacks the version which polls it. A lower bound exceeded its upper one, and the leader discarded the deep tier. Snapshots took 3% of the workers even so, against 14% in the real day. Removed. |

**The file load was an artifact at first,** in the runs above too. It arrived as 144 commits, so the 75 clones of that site asked for dozens of ranges across it, and the real
site moved its counts back and forth for each. Steps then took up to 69 s, and deep queries timed out in `counting`. I first blamed steps in general. The counters named the
site: it had updated 8.6M baskets, where one of twice its size had 1.9M. Now the file is one commit with a pause around it. With a fifth of the baskets and one tier, the site's updates in a
`day` fell from 242,000 to 54,000 baskets, and the p99 of the real sites' refreshes from 1.76 to 0.37 s (one run each).

What still differs:

- Clones get a step at several positions, so the real sites compute about twice the advances that they would alone.
- The first `day` after count-ahead grows the deep tier. Later runs repeat a launch that is tracked already.
- A snapshot's bound on unlisted itemsets is cheaper than with 600 different sites.
- There is no expiry within `day`, no flash sale, no added site and no follower.

## Further targets

At a12d7798, before the new vector codec, with 600 multiplied sites and one coordinator on 4 cores; one run each ([reports](../measurements/data/multiplied-a12d7798-targets.txt)).

| Measure | Queries | Median; p99, s | Leader's cores | Outcome |
|---|---|---|---|---|
| R9, 400 analysts | 2,584 | 0.58; 1.84 | 3.8 | Missed (1.5 s), without a refusal. The leader is saturated at 83 queries a second, with a third of its CPU on results. |
| R9, connections not kept | 2,603 | 0.60; 1.89 | 3.8 | Missed. The HTTP threads grow from 0.44 to 0.61 cores. |
| R14 at 600 sites: 1% off, no count-ahead | 356 | 0.18; 0.71 | 1.6 | The base for more sites |
| The same with an expiry | 356 | 0.19; 1.31 | 2.2 | |
| Automatic expiry, with the deep tier | 322 | 0.28; 9.0 | 3.2 | The sites expire at midnight and the recount agrees. The host was contended, so the wait is no figure for R3. |

Failures:

- **6,000 sites never connected** when all their copies started at once, on four cores shared with the multiplier. The coordinator had 0.75 cores for 12,000 TLS handshakes, and connections kept
  timing out and starting again for five minutes. The multiplier now connects 250 sites a second. The coordinator does not limit its pending handshakes, so a restart
  at that scale may meet the same; that is not tested with its own cores.
- The set-up for 2,000 and 6,000 sites was killed, presumably for memory: the script also gave each node's pre-touched heap to the process of `cluster start`.
- A run of `600-commits` and `backlog` ended at its timeout without output, while its virtual cores waited 2,869 s for the host in 275 s.

## Thousands of sites

At 1c079321, with one coordinator on 5 cores, no count-ahead, 1% of the sites off and the same 4.5B baskets. Each site commits every 25 s. It is one run for each size,
on a shared machine, with too few queries for a proper p99 ([reports and profiles](../measurements/data/multiplied-1c079321-targets.txt)). Pairs are without an expiry; with one.

| | 600 sites | 2,000 | 6,000 |
|---|---|---|---|
| Queries | 404; 348 | 386; 296 | 180; 161 |
| Median, s | 0.19; 0.26 | 0.40; 0.39 | 1.4; 1.9 |
| p99, s | 0.68; 2.05 | 0.92; 14.2 | 11%; 9% time out |
| Leader's cores, of 5 | 2.5; 2.8 | 4.5; 4.2 | 4.5; 4.3 |
| Of those, network threads and loop | 0.63; 0.71 | 1.40; 1.35 | 1.45; 1.38 |
| Leader's resident memory with a fixed 16 GiB heap, GB | 18.5 | 18.5 | 18.3 |
| Leader's disk at the end, GB | 2.1 | 5.2 | 13.0 |
| All sites' upload, MB/s | 3.5; 14 | 17; 25 | 20; 32 |
| All sites' download, MB/s | 0.4 | 1.0; 0.9 | 0.9; 0.6 |
| Cold 0.005%: seconds; replies; plans sent | 31; 1.2 GB; 0.4 GB | 69; 3.2 GB; 1.3 GB | 225; 8.5 GB; 4.0 GB |
| A real site's two copies in the whole run: cores; resident, with heaps of 2.5, 1 and 0.5 GiB | 0.19; 3.2 GB | 0.11; 1.3 GB | 0.04; 0.7 GB |

**R14 is missed at 2,000 and 6,000 sites.** The leader is saturated at both, so the ratio of its CPU time is only a lower bound. No recounted row was wrong.

- **Bytes follow the number of sites, not of baskets.** A site with a tenth of the baskets still sends 70% of the bytes for the same plan. Every later cost follows from that:
  applying them, the log, and the cleaner, whose merges took 1.5 cores at 2,000 sites.
- **A snapshot waits for all earlier replies of its tier.** At 6,000 sites a background step of 129,000 itemsets took 60 s, which covered the first phase, and queries
  below 0.05% timed out in `answering` behind it. A third of the workers' time was a map of polled items' names in `derivePolledExcesses`. The expiry has the same effect from 2,000 sites on.
- The network threads and the loop need 1.4 cores at 2,000 sites. They stay there at 6,000, presumably because fewer queries start a round of probes.

The next tenfold step therefore needs sums below the leader, as in the site shards of the design. Aggregators only relay, and were not in these runs.

With 600 sites and count-ahead, on the same commit:

| Measure | Result |
|---|---|
| Six sites return with a day's backlog | Exact after 1.3 s at 0.05%, and 7.8 s at 0.005%. Other queries below 0.05% waited up to 6.8 s in `refreshing` meanwhile. The real sites had to rewind, and were still busy from the phase below, so these are upper bounds. |
| R13, 600 commits a second | p99 1.93 s at 0.05% and above, in 219 queries, at 4.8 cores. **Lower thresholds have no valid figure:** the largest real site fell behind its clones' distinct ranges, with refreshes of up to 48 s, and most of them timed out. That also voids the `400-analysts` that followed. |
| R13, an hour at 150 commits a second | Not run |

To measure that rate, the multiplier would have to compose a range from single commits.

## eae9d2b8 against 70567f05, shortly after a restart

Three alternating runs of `150-commits` with the deep tier, on 5 cores of an otherwise idle machine. Each run restarted every process, and began after 12 s of the same load.
The host was contended in the third pair. Each run has about 520 queries, of which 7 to 16 are below 0.005% and decide the p99.

| Run by run | eae9d2b8 | 70567f05 |
|---|---|---|
| Median, s | 0.36, 0.42, 0.49 | 0.42, 0.37, 0.48 |
| p99, s | 2.6, 10.8, 7.7 | 4.6, 17.2, 13.5 |
| Timeouts | 0, 0, 0 | 0, 2, 1; and one refusal after more than 3 s |
| Median below 0.005%, s | 2.4, 10.8, 7.7 | 4.0, 18.3, 16.9 |
| p99 from 0.005% to 0.05%, s | 1.4, 1.6, 3.8 | 1.3, 1.3, 2.9 |
| `answering`, p99, s | 0.24, 6.4, 3.8 | 0.58, 0.43, 2.2 |
| `counting`, longest, s | None | 25, 18, 26 |
| Leader's cores | 4.5, 4.8, 4.7 | 4.8, 4.9, 4.6 |
| Of those, workers | 2.0, 2.4, 2.1 | 2.5, 2.8, not recorded |
| Replies, GB | 1.52, 1.84, 1.57 | 1.38, 1.20, 1.11 |
| Itemsets polled | 0, 317,981, 0 | 0, 0, 0 |

**This shows no gain, and the later commit has the worse tail.** Its deep queries waited in `counting` although nothing was polled. The likely cause is a slower restoration of the tiers,
which is not confirmed, because the logs were not kept. In other runs, 1c079321 restored the 0.005% tier 28 s after its start, where eae9d2b8 needed 5 s, and 11 s for the deep one; their logs
had different ages. If so, these runs measure a restart rather than the steady state, which needs a comparison that waits for all tiers first.

## eae9d2b8 against 94fd8d87, with all tiers restored

The same, after b87b779f had made the cleaner keep a checkpoint's replies. Each run waited for the deep tier, and measured 40 s, or about 360 queries. The deep tiers had 7.3M and 9.0M
itemsets. The later commit's second and third runs and the earlier one's third had 0.5 to 1.7 cores of steal time.

| Run by run | eae9d2b8 | 94fd8d87 |
|---|---|---|
| Leader's cores | 4.5, 4.6, 4.9 | 3.9, 4.2, 4.3 |
| Of those, workers | 1.96, 1.92, 2.22 | 0.85, 1.20, 1.24 |
| `answering`, p99, s | 0.42, 0.77, 3.29 | 0.07, 0.47, 0.32 |
| p99; slowest, s | 3.0, 2.4, 4.3; 3.6, 3.1, 20.8 | 2.5, 3.1, 2.2; 3.8, 3.5, 4.4 |
| From the start to the deep tier, s | 2, 23, 29 | 4, 10, 17 |

The worse tail is gone, and the workers need 40% less CPU time. The p99 is within the noise.

## The leader that `replay` did not stop

Both 600-site runs of the scorecard lack the leader's failure, and nothing said so. Their logs are gone, so the cause is inferred. A worker on a coordinator's machine has no sites,
so the analysts' process never waited for it, and it returned as soon as the faults were repaired. Started again for the next workload while the first was still being checked,
it joined the finished run and returned at once. Workloads did run back to back on that cluster.

Now such a worker waits for a run that has not ended, a run waits for a worker on every coordinator's machine, and a missing election is an error.
A [rehearsal of the day](../measurements/data/rehearsal-3a8e26f-day.txt) on 14 machines of 4 cores, with 30 full-size sites, real delay and loss and a day of 200 s, had its election
and no violation. Eight of its sites had the slowest link, so its waits are no figure for R1.

## The whole day

The phase `day` now has every event of `replay --workload day`; [multiplied-day.md](../measurements/multiplied-day.md) has the results.

| Problem | Options | Choice |
|---|---|---|
| A sale at a real site is one at 75 clones, and an added clone has nothing to count | A modelled delay; two more real sites, presented once | The latter. The added site is retired before count-ahead, so it counts every tier. |
| Clones finish a step in groups | Vary the links; delay the replies | A step's reply waits up to 20% of its service and transit time. Refreshes do not, because that would lengthen the slowest link. |
| A real site dropped a plan version when its first clone moved on | | The multiplier keeps a version active while any site is at it. |
| A real site rewinds for each distinct range. With the expiry in the day it updated 23M baskets, refreshes took up to 82 s, and 75 clones lagged at once. | Longer pauses of the inserts, which make the day easier; sums of single commits | Sums, which the first table had rejected. The p99 of the real sites' refreshes fell from 19 to 33 s to 1.6 to 3.3 s. |

Failures:

- The first day with three coordinators had a median of 2 s and 1.3 to 1.6% timeouts with both builds. Much of that was the rewinding, and its middle tier had 3.5M itemsets
  instead of 1.6M. I suspect the sites' thread count of 32 during count-ahead; with 8, the tier did not recur.
- Sums do break with changes of the protocol, as predicted: three times in half an hour. The join codec needs the plan, and the multiplier's copy of it never arrived,
  which no test or report showed until the codec was missing from a profile.
- A snapshot could be restored only once, because a site compares its log with its shared memory. `manage-host` now saves that too.
- Preparing two builds side by side timed out, presumably for memory. With heaps that shrink, both need about 60 GB.
