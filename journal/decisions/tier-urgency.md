# A smaller tier does not wait for a larger one

## Problem

At 600 sites, 0.5.0 timed out after a wide outage, and after an expiry of 14 of 90 days. Nearly all queries use the tiers of 33,000 and 1.6M itemsets, but those waited for the work of the deep one.

| Cause in the leader | How it was known |
|---|---|
| Every catch-up across plan versions was warm, even that of an unused deep tier | Read |
| All tiers asked a returning site at once, at whichever copy reconnected first. A standby then moved its counts back and forward. | Read; a reproduction with five sites |
| A long refresh was repeated to the other copy, over the same uplink. So was a request whose class rose, if it had left the preferred copy. | Read |
| The deep tier's tasks could take every worker that the 1.6M tier may use | Read, and measured below |
| A large expiry's deep replies waited 40 s at the leader | [Multiplied sites](../measurements/multiplied-limits.md) |
| A long poll fired on the first commits of an expiry. Its 2.4 MB took 19 s and were then discarded, because they ended between two verified positions. | A trace of 64 real sites, with the first of these changes |

## Limits

These are the replies of one generated site with 7.5M baskets, and thread CPU times on a shared AMD EPYC (Zen 5). Four of its cores match a coordinator's eight virtual ones.

| 14 of 90 days expire | 35,000 itemsets | 1.5M | 7M |
|---|---|---|---|
| Counting at the site, s | 0.4 | 1.4 | 6.6 |
| The reply on a slow link in 0.5.0, MB | 0.05 | 1.48 | 5.79 |
| The same now | 0.05 | 1.31 | 5.00 |
| That at 2 Mbit/s, s | 0.2 | 5.2 | 20 |
| The leader, for 600 sites on four cores, s: counts; excesses | 0.1; 0.1 | 0.8; 1.8 | 1.6; 7.5 |
| **Limit with all sites**, s: counting until the link is busy, the bytes of this and the smaller tiers, and two round trips | **0.9** | **7.3** | **29** |

The slowest link decides, and not the leader. The largest site counts three times as long and sends about half as many bytes more, and a plan of 11M has 1.6 times the bytes of 7M.
**So no order of the work gives a deep query all sites within a timeout of 30 s.** It gets a converged answer meanwhile.

After a failover in a launch, each site has about one commit of 1,100 baskets. Its replies have 10, 63 and 131 KB, and take the leader 0.2, 0.7 and 1.0 ms: 0.3 s of four cores for all sites.
The slowest link takes 0.04, 0.3 and 0.8 s without the join codec. With an election of 0.55 s and two round trips, the limits are 0.9, 1.1 and 1.6 s.

## Decisions, and what each gains

All times are from a machine whose other cores were overloaded, so only differences that the bytes or counts explain are gains.

### Requests

| Rule | Own gain |
|---|---|
| A catch-up has its tier's class, and no advance of a deep tier is warm | Not measured alone. The site's order by class needs it. |
| A larger tier's catch-up waits until the smaller tiers' are applied at that site, for at most 3 s. After a takeover, only the deep tier waits. | **None at one site**; see below |
| A large tier withdraws a long poll that meets a bulk change, and restarts a refresh of under 5 s that a bulk expiry overtakes | In that trace it would have saved 2.4 and 0.7 MB, or 12 s of the link and 19 s of waiting. Not measured. |
| After an outage, a large tier waits 1.2 s for the copy that answered last. It avoids a copy that has restarted, and takes a step in place only at the copy that has those counts. | None at one site. The tests show which copy is asked. |
| A large tier's refresh of over 2,000 baskets is not repeated to the other copy after 3 s | It saves a second reply of 256 KB or more. Not measured. |
| All work with a retry delay below 6 s leaves a copy that has missed a heartbeat | Simulated: a first scoped query ends within 3 s of a machine's loss, and did not before |
| On slow links, an expiry's values are numbered with the negative ones first | 16% of the deep counts and 13% of the 1.5M tier's: 4.25 instead of 5.04 MB, and 1.14 instead of 1.31 |

`benchmarks/measure-recovery --supports 0.05% 0.005% 0.0022% --megabits 2` ran twice for each variant, in turn. The plans have 38,000, 1.3M and 5.4M itemsets, and the site has its new scheduler in all variants.

| Seconds until exact, by tier | Return, the standby first | Expiry | Sent after the expiry, MB |
|---|---|---|---|
| All changes | 0.5, 5.2, 17.7; 0.7, 5.0, 17.9 | 1.0, 8.2, 26.2; 1.0, 8.1, 26.0 | 8.4; 8.6 |
| Without the wait for smaller tiers | 1.0, 5.7, 17.4; 0.8, 4.8, 12.5 | 1.1, 8.0, 26.8; 0.9, 8.6, 24.5 | 8.4; 8.6 |
| Without the wait for the copy, and without negation | 0.6, 5.3, 16.7; 1.1, 5.1, 16.5 | 1.0, 9.7, 29.3; 1.0, 9.5, 30.1 | 9.4; 9.2 |

A site that orders its own work needs no help from the leader, and the wait may cost its deep tier up to 3 s. It stays for what one site cannot show: sites of 0.5.0, copies in separate processes on one machine,
a successor's network threads and loop, and an expiry of many commits, whose end it awaits. None of those was measured alone, so it is the first rule to remove if a run at full size shows no need.

### Queues

| Rule | Own gain | Cost |
|---|---|---|
| Each size class of the `WorkQueue` leaves a thread to each smaller one | Beside 600 deep replies of that expiry, with 8 threads on 4 cores, a refresh of the 1.5M tier is added after 0.5 ms instead of 18. The p99 is 8 and 9 ms instead of 97 and 87. | The deep replies took 11.8 and 12.8 s instead of 11.6 and 12.1. With 4 threads they get 2 instead of 3. |
| A dense vector may have a quarter of outliers, instead of a 32nd | Adding the deep counts takes 11 ms instead of 62, and 6 instead of 13 for 1.5M. They have 11% and 4% fewer bytes. | None seen |
| [Deferred excesses](deferred-excesses.md) may rise by the fall of the quota too, and take an eighth of the tiers' memory | A deep snapshot waits for 11 ms a site instead of about 65. With the row above, the wait at the leader fell from 40 to 2.3 s in one multiplied run each, which had other changes between them. | The bound rises by about 11% of the support until they are added |
| A round of them has a reply for each worker, and a step for the margin waits for them | By arithmetic, a night's changes take 1 to 2 s instead of 6. Not measured. | A query's own step still adds the rest at once. |

### Bytes

A reply grows more slowly than its baskets.

| Commits of 580 baskets in one reply of the 7M tier | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| Counts, KB for each commit | 77 | 63 | 53 | 44 | 30 |
| The site's CPU time for each, ms | 169, with compilation | 52 | 42 | 44 | 30 |

| Option | Verdict |
|---|---|
| Refresh the deep tier only for its queries | In the real day one comes every 3.2 s, and a site commits every 4 s, so it would save next to nothing. Each would wait for a refresh of most sites, and nearly always for a slow link. |
| Above a byte rate, refresh it only at 20,000 baskets | 60% fewer bytes, but the next deep query waits for up to 1 MB of each site |
| **Without a query for 10 s, leave 10 to 20 s between two refreshes of a site** | Chosen. At 150 commits a second that is about 30% of the deep bytes and a fifth of all, computed. A site that commits every ten minutes is not delayed. |

By the third real day's rate, 4% of the deep queries follow such a gap, and find less than one further commit a site. With 1% of deep queries it is 29%. The effect on R1 was not measured.
A site that goes off during a pause leaves the deep tier up to 20 s behind the published cut, so its counts there have that width until it returns. The tier's early polls see counts as old.

### The reproduction with five sites

With all changes of the leader and the sites, a query at 0.05% waited 0.8 times as long beside tiers of 1.1M and 4.7M itemsets as without them, in one run. In 0.5.0 an independent run had 3.7 times.

## Wrong guesses and failures

- **The first hold lasted 10 s.** On a slow link the 1.5M tier's reply takes that long, while the site's core idles. I had also guessed 25 s for the deep counting, which takes 6.6.
- **Holding the 1.5M tier after a takeover** was not built. It would shorten the small tier's waits, which are not the p99, and add two turns of a busy loop to those that are.
- **A merge of the excess table without branches**, which copies eight entries and counts those below the key, took 3.9 to 4.4 times the decoding time, against 4.1 to 4.8. That is within the noise, and it was dropped.
- **The join codec for an expiry** gives 4.07 MB against 4.25 by negation alone, for 1.1 s of encoding. It also fails if the range has one insert.
- The pause's first version left its timer running when a query ended it. Each such timer then ended a later pause early, for good.
- A hold in a tier that had stopped refreshing never ended, and kept that site's forecasts from being requested.
- The pause halved the load of the reply log's fault tests, which one of them noticed. It is now a tuning value, and 0 in those tests.

## What remains

- Adding excesses takes 45 to 55 ns each, of which decoding is 12. It is two thirds of the workers' time after a large expiry, and followers defer none.
- A site counts all of a reply before it sends the first byte.
- Given the site's own earlier count, an expired count would take an estimated 4.4 bits instead of 5.3. The leader would have to decode that site's vector first.
- A catch-up across plan versions, and a refresh of over 2M entries, do not use the join codec, which saves 25 to 35% of a file's bytes.

## Tests

`TierUrgencyTest` has each rule for requests, and `CatchUpFaultsTest` runs them with outages, expiries and failovers. `WorkQueueTest`, `DeferredExcessesRateTest`, `DeferredExcessesTest` and `CodecTest` have the others.
No test shows that a step for the margin waits for deferred excesses, or that a cluster of version 5 gets no negated vector.
