# A failover at 600 sites

## Problem

The leader's power loss caused 127 of the 282 queries above 2 s in [the multiplied day](../measurements/multiplied-day.md), and about 65 of 163 in the real day at 80d7520b. A p99 of 2 s allows 55 in all.
At the peak, 40 analysts send about 15 queries a second. Every query that is in progress at the loss, or sent before the successor answers, waits for both. So the count is about 15 for each second by which those two exceed 1.5 s, plus those in progress.

[Earlier work](warm-successor.md) used a reduced cluster, and left `counting` and most of `answering` unexplained.

## Method

Temporary timers logged the election, the takeover, each snapshot and the event loop's delay, and each thread's CPU and run-queue time twice a second. Flight recordings added compilations and deoptimizations.
Each column is **one** run of `day:seconds=180` with seed 1 (160 s for the third) on multiplied sites: three coordinators with four cores each, on a machine that also ran builds. Other changes of the engine landed between the runs.
The figures show causes and their order. They are no isolated gains, and equal code varied by a factor of two or more.

## Timeline

| Seconds after the loss | Limit | b8a9c203 | Queue and first answers | + priorities, one compiler thread | + sums' queue, assignments, warm-up | The same, three compiler threads | One compiler thread, starved real sites |
|---|---|---|---|---|---|---|---|
| The successor leads | 0.55 | 1.15 | 0.82 | 0.69 | 0.76 | 0.81 | 0.90 |
| It serves all tiers | 0.6 | 1.53 | 1.15 | 1.03 | 0.92 | 1.16 | 1.05 |
| First answer at 0.05% | 0.9 | 2.9 | 2.5 | 2.6 | 1.7 | 2.8 | 2.2 |
| First answer of the tier with 1.6M itemsets | 1.2 | 6.0 | 3.3 | 3.0 | 2.5 | 3.2 | 2.8 |
| **Queries above 2 s in the 18 s after it** | About 5 | 91 | 70 | 29 | 14 | 47 | 28 |
| Queries in those 18 s | 270 | 144 | 202 | 173 | 240 | 198 | 207 |

The time of the loss is that of the old leader's last answer. The limit is 0.5 s of silence and three syncs, then one refresh over the slowest link: 0.3 s for the small tier, and 0.6 s for the next.
A second run of b8a9c203 had 77 queries above 2 s. In the last column the real sites' refreshes had a p99 of 16 s, and the whole day a median of 1.8 s.

**On 79 machines with 600 real sites**, one day each:

| The 58 s after the loss | Queries | Median | p99 | Slowest | Above 2 s |
|---|---|---|---|---|---|
| 80d7520b | 769 | 0.62 | 7.45 | 9.33 | 58, and 5 that began before it |
| 753bae85, still with three compiler threads | 941 | 0.39 | 1.91 | 3.35 | 7, and 4 that began before it |

The sites' links cost nothing, because they are open to all coordinators. The followers' sums were current: taking them over took 20 to 140 ms.

## Causes, by size

| Cause | Evidence | Change |
|---|---|---|
| Queries arrive 0.2 to 0.8 s before the tiers. Each got an approximate answer from no tier or a smaller one, and then another at the same cut, which copies the plan and three columns. | `Approximation.intersect` had half of the workers' time, and 85% in the real day's first 3 s | The first answer waits up to 2 s for the tiers |
| The same queries declared a demand. It stayed until their first snapshot, so their whole wait was labelled `counting`, and it made the tier plan a step. | **Nothing was counted again.** No tier, step or quota was lost. | No demand before the tiers are restored |
| Snapshots were queued at a constant rate, every 163 ms for 1.6M itemsets. Each stops the additions, and on busy cores that took longer than the interval, so the backlog sustained itself. | Each snapshot took 2.5 s for 13 s, while the workers used 0.8 cores. It also occurred in the file load. | The interval doubles with each queued snapshot |
| Each change between additions and a read waited for a turn of the event loop | The loop was 0.24 s late, and a small tier's snapshot took 0.9 s | Workers start the next operation themselves |
| The optimizing compiler: 916 methods of at least 1 ms in 25 s, none above 3% of the time | 1.0 to 1.2 of the successor's four cores for 20 s, at the priority of the event loop | One thread instead of three, at niceness 5 like the workers and the result threads |
| The silence before an election | 1.1 s, while no interval between polls exceeded 0.31 s in any run | [An adaptive timeout](#the-silence-timeout) |
| Two assignments to each of 1,200 copies, and the first statistics of the large tiers | The statistics stopped the additions for 0.3 s | Copies that replicate get theirs with the next heartbeat. The statistics wait 2 s. |
| A download at the dead leader | The client noticed after up to 1.2 s, and the successor then probed that leader for 1 s | The client names the silent node |

The warm-up now has 16 sites and 600 queries instead of 4 and 120, so that the code for each site is optimized. It takes 17 s instead of 8. **Its own gain is not shown.** The real traffic still deoptimizes about 190 methods in the first 4 s.

The priorities have a cost. A leader that is saturated for long gives the deepest tier only what is left: in the third run its snapshots waited up to 34 s. Most of that was a checkpoint for the cleaner, which added 721 deferred
replies first. It now adds them to its own copy.

## The silence timeout

| Option | Verdict |
|---|---|
| 1.1 s always | About nine more queries above 2 s, computed |
| 0.5 s always | A leader on a busy machine, or one with long collection pauses, would be replaced again and again |
| Tell a pause from a power loss by TCP's acknowledgements | A frozen virtual machine or a stuck process would still need a timeout |
| **Twice the longest recent interval, from 0.5 to 1.1 s** | Built. It falls by 5 ms a second. A new leader starts at 1.1 s, and after one needless suspicion all peers keep 1.1 s for an hour. |

A first pause of 0.5 to 1.1 s after two calm minutes now causes an election. That costs the queries a failover, and the former leader the 7 to 10 s in which it loads its tiers. The longest collection pause of the real day was 0.24 s.
No run above had a false election. The leader's longest interval was 0.57 s, a minute into its term, when its timeout was still about 0.8 s.
In a small local cluster, five pauses of 0.8 s of a new leader and five of 0.3 s of a calm one caused no election. One of 0.8 s of a calm leader did.

Among followers with equal Raft logs, one that has its tiers now wins. Before, a restarted one with the lower id would have kept all queries waiting while it loaded them.

## The clients

All three ask both peers while the leader is silent, and go straight to the successor. The Python client was timed against a paused leader of that small cluster:

| The query is sent, s | b8a9c203's client | Now |
|---|---|---|
| At the pause of a calm leader | 1.57 | 0.68 |
| At the pause of a new leader | 1.57, 1.56 | 1.19, 1.16 |
| After the election | 1.57, 1.55, 1.56 | 0.23, 0.24, 0.23 |

The console was not timed.

## Power loss of a quarter of the site machines

In the phase `lost-machines`, one copy of every second site falls silent. The sites go on committing, which real ones without a spare would not.

| Wait | Cause | Change | Simulated wait |
|---|---|---|---|
| The first probes | More than 64 unanswered probes counted as a queue for 1 s | 0.25 s, once half of the round has answered | 1.05 s before, below 0.6 s now |
| A large tier's refresh | It was repeated to the other copy after 3 s, or after 6 s of silence | At once, if the copy has missed a heartbeat and the other one answers the probes | 2.3 s before, below 1 s now |

**R10 is missed for this case.** One run of `lost-machines:-outage` with both changes had a p99 of 3.8 s in 562 queries, against 3 s. The first probes took up to 0.9 s, against 2.4 s in a run without the first change.

| Above 3 s | Queries | Wait |
|---|---|---|
| First scoped queries, four of them within 4 s of the loss | 5 | 3.9 to 15.6 s. A scan leaves a silent copy only after 6 s. Without the loss, the first ones took 7 to 10 s in other runs. |
| The tier with 1.6M itemsets, at the loss | 4 | 3.4 to 3.8 s, of which up to 2.4 s pass until the heartbeat is overdue |

The next step is to take an unanswered probe as the evidence for each copy, so that no request waits for a heartbeat.

A spare's takeover changes the membership, which restarted every query with a new probe and a new 1.8 s for slow sites. Three queries of the second real day spent 1.9 s probing across such a change; the event loop also stalled for 0.8 s then, so its share is unknown. A query whose sites are unchanged now keeps both.

## Wrong guesses, and what was not built

- **The followers' bounds of absent sites (a7face9c) are removed.** A step had outdated them in the traced failover, and the successor computes them from its sums in about 60 ms. Their arrays were outside the replay budget.
- The former leader's catch-up was suspected of the slow deep queries after its restart. Serving it took the successor about 0.1 cores in the real day, so fetching from the other follower was not built.
- Postponing the cleaner's checkpoint during deferred excesses seemed to double the log in `ReplyLogSizeTest`. The cause was elsewhere: a follower deleted no file while it replayed an expiry. It now keeps only the files that it has yet to read.
- A repeated query could count its first attempt toward the 1.8 s after which a site may lag. That would shorten the site's time, so it was not built.

## What remains

- A query in progress loses what it had waited. A deep one that had waited 1.8 s for a slow link waits that long again, and can end above 5 s.
- The successor is saturated for about 3 s, and the deepest tier comes last: its first queries spend 1.4 to 3.8 s in `answering`. Compilers take a quarter of that time.
- Followers defer no excesses, so their deepest tier was up to 18 s behind in the file load. A failover at that moment was not measured.
