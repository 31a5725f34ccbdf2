# A late site is bounded like an absent one

## Problem

At 600 real sites, 0.5.0 answered within 3.4 s while 199 sites were off. When they returned, 23 queries timed out after 30 s, waiting for 5 to 9 of them. An expiry of 14 days gave 28 more timeouts.
A site that was reachable was worse than the same site switched off, for six reasons:

| Wait | Length |
|---|---|
| A site could lag only once its *advance* was overdue | 2.1 s; 9 s in a large tier; 8 s more for a bulk refresh; anew for each advance |
| A site without the settled version, or behind the published cut (C6), cannot lag in an exact answer, and only an unreachable site gave a converged one | Until it arrived |
| Most sites were late (C47) | Until half had arrived |
| A late site had missed a step, and the listing might be incomplete | Until it arrived |
| After the 1.8 s, the preparation and the settlement of a step each waited for the same site | 3 s or more, twice |
| A count request waited for each site that had answered its probe | Until it arrived |

The limit is the 1.8 s that a site must get, plus one snapshot: 11 to 16 ms for 8M itemsets.

## Decision

A reachable site is *late* once the query has lacked its counts for 1.8 s. If an exact answer can hold the late sites, it does. Otherwise the query sends the converged answer, and goes on to the exact one.
The API has no new field for it: the late sites are the `laggingSites` that are not in `unreachableSites`.

This deleted `SiteAdvancer.isOverdue` with its three times, `needsLateSteps`, and the early refresh of the second tier. Four conditions remain, and each of the three new ones has a test that fails without it.

| Condition | Why |
|---|---|
| The 1.8 s start when the tier enters service, for a site that has answered its probe and has missed no step | A tier that is being built or restored asks no site for a refresh. After a build of 2 s, a healthy site would lag without ever having been asked. |
| After most sites were late, the rest get 1.8 s more before an *exact* answer holds them | After a load at all sites, the exact answer would otherwise leave when half had arrived, without the other half of the load. The converged answer does not wait for this. |
| No converged answer while most sites are late and none has answered the probe | That is a leader that is cut off, and its successor has every write 4 s later. The sites become unreachable after 10 s in any case. |
| A site that returned under 1.8 s ago does not lag in an exact answer, unless `allowLag` is `unreachable` | A query that has waited for its return would otherwise end without it. This is not new. |

A stream has one converged answer for late sites. Another follows only while a site is unreachable: when those sites change, or the late ones have all arrived.
My first version lacked the last case, and `DisclosureTest` hung: a returning site is late at once for an old query, so the only converged answer came before it had counted.

A `topK` search without `stopWhenConverged` gets no converged answer for a late majority. It would lower its threshold by the counts from before a load, and start a build far too deep.

### What a program for 0.5.0 sees

| It passes | Before | Now |
|---|---|---|
| Nothing | The exact answer. A site with a bulk load lagged after 10 to 17 s. | That site lags after 1.8 s. The stream may have one more approximate line. |
| `stopWhenConverged` | Bounds only with an unreachable site | Also bounds with a late site that cannot lag, instead of a wait |
| `allowLag: none`, with or without `stopWhenConverged` | Every write of each reachable site | The same |

| Option | Why not |
|---|---|
| A new status or flag for late sites | Programs that stop at `converged` would go on waiting, which is the fault. Old clients already print `laggingSites`. |
| Late sites in `unreachableSites` | A user would look for a dead machine, and the console would wait for a return that it never sees |
| The late site's probed sequence in the converged cut | It would omit no write. But publishing it makes every other tier inexact at that site, and 90,000 uncounted baskets are as much as `minCount` at 0.002%. |
| An exact answer that holds most sites | It was tried and undone ([C47](../bugs/queries/c47-most-sites-slow.md)). The history check now rejects it. |

### Growth

A tier does not grow for the uncounted changes of late sites. The query used to judge growth at the answer's cut, and the planner at the tier's. After a published expiry of 15%, the query's `minCount` is below the
deep tier's bound, the planner finds nothing to do, and no answer ever converges. Both now use the same cut, and the answer's `unlistedUpperBound` says that it may be incomplete. Deferred excesses raise only that bound too, so beside late sites they delay nothing.

A step that a query awaits gives no timeout to a site that this query has found late. A step that no query awaits does the opposite: it stays unsettled while a reachable site has a bulk backlog, and until that
site has taken the step too. Each site can hold the steps for 30 s in all, so a site that stays slow costs that once.

My first rule declared no demand while most *sites* were late. A seed with four small late sites of six then never got its step, so the rule now also needs most *baskets*.

### The leader's backlog

A reply counts as applied once it is queued, and a snapshot waits for the queue. In an expiry of 14 days on multiplied sites, deep replies waited 40 s there in 0.5.0. With the rule above and a faster leader, converged answers of the
1.5M tier still spent 2.7 to 5.4 s in `answering`. So a query whose snapshot takes over 0.5 s, and that is past its 1.8 s, converges from the tier's last finished snapshot. It names every site that this one lacks.

Taking that snapshot at 1.8 s sharp would bring more queries below 2 s. I did not: a site that arrived at 1.6 s would lag although the leader was not behind, which is a shorter wait in disguise.

### The cost of a converged answer

The estimates were scaled once the basket count had changed by 0.2%, which copies three columns of the plan for each query. Its rows were then also stored and encoded apart from those of other answers.
The limit is now 2%. That covers the nightly expiry, and the long tail of a large one, in which only the slow links are late. Estimates, which have no guarantee, may be off by that much.

| Option | Why not |
|---|---|
| Scaling when the rows are read | It creates ties, so a stable sort of the tree would no longer give the order of the other formats |
| Copying only the estimates | Storing and encoding would still have three columns. Not built. |
| No scaling | After half of the window has expired, the estimates would be twice the counts |

After a published expiry, most lower bounds of such an answer are 0, because the late sites may have expired any itemset. Only the listing and the estimates are of use then.

A count request bounded each absent site by its deepest vector, which takes about a second to decode, and the cache keeps about eight. With 199 sites off, decoding took 37% of the leader's workers on multiplied sites.
I infer from the code that the count requests caused it; the profile had no callers. A request now takes the deepest vectors of which all fit in twice the cache.

## Gains

Real processes on an idle machine of 32 cores, with the scenarios side by side on seven cores each: a05a61e1 and 78e65c41 in turn, three times each. Of three sites with 1.35M baskets, the smallest has a link of 20 kbit/s and 18,000 new baskets, and another gets a new item.
The query has `stopWhenConverged` and a timeout of 12 s. Times are in seconds.

| Build | Wait |
|---|---|
| a05a61e1 | Timeout; timeout; timeout |
| The converged answer for late sites alone | 5.02; 5.02; 5.04 |
| Also no second timeout in the steps | 1.97; 1.96; 1.96 |
| Either release without the new item, when the site can lag | 1.80 to 1.81 |

`SnapshotBenchmark` in the same runs, in ms of thread time for 8M itemsets:

| | a05a61e1 | 78e65c41 |
|---|---|---|
| A converged answer with 0.5% of the baskets expired and uncounted | 202; 189; 139 | 0.1; 0.1; 0.1 |
| One with 12%, refined by the previous one at its cut (unchanged code) | 366; 373; 320 | 366; 344; 275 |
| The snapshot (unchanged code) | 16; 11; 13 | 223; 61; 12 |

In the two slow runs of the snapshot, the machine's CPUs waited 134 and 332 s for their host. I did not separate that from other causes.

In simulated time, with each mechanism removed in turn from `LateSiteAnswersTest`:

| Mechanism | Without | With |
|---|---|---|
| No second timeout in a warm step; in a build with a silent site | 3.4 s; 5.3 s | Below 2.2 s; below 2.7 s |
| Growth at the tier's cut, after a published expiry | No answer | Below 1.9 s |
| The last finished snapshot | Only the exact answer, after the backlog | Below 1.9 s |
| A count request with a site that answers only probes | Timeout at 20 s | Below 4 s |
| A background step waits for a bulk refresh | Settled without the site after 3.1 s | After 30 s, or when a query needs it |

No run isolates the last three, or the limit on decoded vectors, with real processes. With the converged answer for late sites, and other changes to the sites and the leader, single runs gave:

| | 0.5.0 | Then |
|---|---|---|
| 64 real sites: timeouts; p99 after the return | 34; 24.6 s | 4; 5.7 s |
| 600 multiplied sites: p99 and maximum of the converged wait after the return; in the outage | | 3.3 and 6.7 s; 3.9 and 6.7 s |

## Limits

- **A default query still ends with the exact answer or its timeout.** Once a small tier has published a site's expiry, no exact answer may hold that site before it. The deep tier then needs 9.6 MB from the largest
  site on 2 Mbit/s, which is 39 s after its counting. The four timeouts above were such queries, with a timeout of 30 s. Every way around that breaks a promise ([C6](../bugs/queries/c6-blocked-exact-answers.md#what-remains)).
- **Most sites late:** the leader cannot tell slow sites from its own broken link, or from a load at all sites. The converged answer is right in all three cases, and an exact one that holds them is useful only in the first.
- A step waits for the sites with half of the baskets. Until they arrive, a slow site looks like a long scan.
- A threshold below half of a large tier's waits up to 30 s while a twentieth of the baskets is uncounted, because the build may be hopeless. Two of 70 seeds showed that this wait had no end.
- What follows the 1.8 s of an ordinary lagging answer is [unchanged](answer-path.md), except in an expiry and behind a backlog. It was 3 to 22 ms in the runs above, and its p99 was 0.09 s in `answering` at 64 real sites.

## Tests

`LateSiteAnswersTest`, `AbsentCountsTest`, `AnswerBasisTest`, and `ReturningSitesFaultsTest`, whose seeds have sites that return and stay late beside absent sites, expiries, backlogs and failovers.
The history check rejects a reachable site that lags before 1.8 s, in a converged answer with `allowLag: none`, or with most others in an exact answer, and a converged answer that names no site.
