# A site counts before it joins

## Problem

An exact answer covers every member. An added site with a full window has to scan it for each tier and upload about a byte for each itemset, and every exact query waited for that: up to 22 s in the
real day, and 25 of its 5,600 queries in the day's model. The budget for a p99 of 2 s is 55 slow queries.

## Options

| Option | Verdict |
|---|---|
| Log the site as *pending*, and promote it with a second entry | Not built. It needs a new event type, two marks, a rule for an old disk that has only the first, and a state that every listing of sites must explain. |
| Let it join at once, and hold it as a lagging site | No. It has no earlier counts, so its answers would be approximate, or would omit it. |
| A shadow contribution in each tier, outside the sums | Not built. Its replies would enter the reply log, where a follower takes any reply from position 0 for a member's. |
| **Fetch its replies into memory, then log the unchanged entry** | Built |

## What stays true

The site becomes a member with the one log entry that `add-site` has always written, and the command returns once that is confirmed. Before it, the site is retired: no answer names it, and its
writes are durable but not counted. Every answer of the new membership version includes all of its acknowledged writes. A preparation is only a cache. It is dropped with the term, and the client's repeat starts another.

| Decision | Why |
|---|---|
| The `Site` that was probed becomes the member, if its history and its retired position are those of the entry | The staged positions were verified from that position, as a member's would be |
| Up to four rounds, until one takes at most 1 s | The first round is long, and the commits during it would otherwise be one large refresh that queries wait for |
| The nodes get their directive during the preparation | Restarted nodes wait for a coordinator. The directive is the one that the entry would send. |
| A new site gets no early directive | It would acknowledge writes although the command may still be refused. It also has no baskets to count. |
| `retire-site` fails an open preparation | An interrupted `add-site` could otherwise take effect three minutes after the retirement |
| No node heard, no probe answered in 15 s, or 3 minutes: the site joins as before | A local cluster starts the nodes after the command, and the command must end |

The site's first reply was also added by the background threads, although queries wait for it. Only a step beyond the settled version now goes there, which helps a site that returns from an outage too.

## Measurement

`JoiningSiteTest`, in simulated time, which is deterministic: three coordinators, and a site whose vector takes about 6 s on its uplink.

| Slowest exact query around `add-site` | Before | After |
|---|---|---|
| The nodes have kept running | 5.3 s | 0.16 s |
| They have restarted | 5.7 s | 0.13 s |

Seeds 5000 to 5149 of the two simulations with a random administrator applied 713 staged vectors under faults, without a violation.

At full scale the leader still adds the deep vector when the site joins, which holds that tier's snapshots for as long as one vector takes to decode.

## Growth before the entry

In one full day (3b0bda34), the first deep query after `add-site` spent 5.9 s in `counting`. A log of the decisions confirmed the suspected cause: the site's own bundles lifted the deep tier's bound from 0.90 to 1.17 times
its support. None of them was frequent, but each cap included all other sites' quotas.

After the first round, the leader now reads the site's excesses above 3% of a tier's `minCount`. The tier polls those whose bounds would reach 97% of its support with the site, in the background, and a second round takes the site to that version.
The entry waits for this for at most 30 s. Adding the staged vector to a copy of the sums would be exact too, but costs 0.5 s and a copy of every page of the excess table.

In `BulkGrowthTest.tierGrowsBeforeASiteWithLargeExcessesJoins` the step precedes the entry, and none follows it.

The same log showed a second, needless step. The site's own items looked like a launch, and the 0.005% tier polled 3,901 itemsets early and the deep one 15,583. Two samples with different numbers of sites now have no rate.

## A join at the start of a launch

At 9ad6a60e, two of three [multiplied days of 130 s](../measurements/multiplied-day.md) had a deep query that timed out in `counting`, after it was sent in the phase of the added site. The suspect was the growth before the entry (60e9165f).
Those runs kept no logs. Two days with another seed had no timeout, but their logs show a cause:

| Seconds after `add-site` | First day | Second day |
|---|---|---|
| The deep tier's step for the site, 117 and 116 itemsets | 7.0 to 13.1 | 7.5 to 15.6 |
| The launch's first commits | about 13.5 | about 13.5 |
| The site joins | 13.6 | 19.9 |
| The deep tier's next steps, in itemsets | 1, 1, 138, 489 | 63, 207, 186, 428 |
| The longest wait in `counting` | 12.2 | 3.2 |

Two samples with different numbers of sites have no rate, and `ItemTrend` kept its old baseline for another 5 to 10 s. So a site that joined just as the launch began disabled the [early polls](polling-by-rate.md) and the
[prediction](launch-prediction.md), and the tier followed the launch one itemset at a time, in steps of 3 to 6 s. The growth before the entry only moved the join to that moment. In the full day, 46 s lie between the two events.

A change of the number of sites now starts the baseline again, so the next sample has a rate.

A temporary simulation had 24 sites, steps of several seconds, a launch whose first item reaches the threshold in 2 s, and a query every 3 s. The table has the slowest query in whole simulated seconds, as the mean and the worst of six seeds.

| `add-site` before the launch, s | 2 | 5 | 8 | 10 | 13 | 40 |
|---|---|---|---|---|---|---|
| Before | 4.2; 6 | 3.7; 10 | 7.5; 9 | 5.3; 9 | 5.3; 8 | 2.7; 3 |
| Without the growth before the entry | 8.0; 10 | 4.0; 5 | 3.5; 6 | 2.2; 3 | 2.5; 3 | 2.7; 4 |
| Holding the cut after one repeated level instead of two | | | | 5.0; 9 | | 2.7; 3 |
| **With the new baseline** | 4.2; 6 | 2.8; 5 | 3.0; 5 | 2.5; 4 | 2.3; 3 | 2.2; 3 |

Removing 60e9165f would have hidden the fault at the benchmark's 10 s, and exposed it at 2 s. It stays, because in both days it took a step of 6 to 8 s before the entry, for which queries would otherwise wait.
`LaunchTest.newItemIsPolledEarlyAlthoughASiteHasJustJoined` failed before the change. **No run has reproduced the timeout of 30 s itself**, so that this was its whole cause is an inference.
It was not: [C331](../bugs/coordinators/c331-launch-behind-a-join.md) has the later trace. A join also restarts the waiting queries with a new cut, which they need in order to name the new member.

## Not done

A new site joins empty, and its first bulk load is then a large refresh like any other file load. To keep that from queries: add it, retire it, load it, and add it again.
