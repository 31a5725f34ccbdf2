# An early snapshot for a lagging answer

## Problem

A site may lag after 1.8 s, and the goal for a query is 2 s. While one site was slow, half of all queries with multiplied sites ended at 2.0 to 2.2 s,
which alone is 4% of the day. The snapshot, the durable cut and the next pass of the event loop all followed the 1.8 s.

## Decision

`EarlySnapshot` takes the snapshot, publishes its cut and computes the listing before 1.8 s. It starts at 1.55 s, or from 0.7 s on if every late site has not answered its probe, or is busy with
a bulk load, a step or an old request. At 1.8 s the query decides as before which sites lag. It uses that snapshot only if it has everything that the other sites owe the query.

| Option | Why not |
|---|---|
| Sending the prepared answer whenever it would be a lagging one anyway | The share of lagging answers would be the same, but a site that arrived at 1.7 s would lag |
| Holding a whole answer | The query would need a second state machine. It keeps the listing under a key of all its inputs instead. |
| Starting at 0.7 s for any late site | Slow links deliver a deep tier's commits until about 1.5 s, and each arrival would waste a snapshot. |
| Counting the 1.8 s from the request's arrival | The sites would get less time. The audit line's write, which took 20 ms at the median and 120 ms at the 90th percentile, overlaps the probe instead. |

An entry of the coordinators' log also confirms the leadership. The early one is written after the query began, so it does that too.

## Reusing a snapshot

A new snapshot waits for every reply that has arrived, also those of commits after the query. In a multiplied day on a shared machine, that wait had a median of 47 ms and a 90th percentile of 2 s for the tier of 0.005%.
A `QueuedSnapshot` remembers its contributions, so any query's first evaluation takes the soonest one that is fresh at every site that has advanced since. Its cut is known at once,
and is published while it is taken; that write took a median of 33 ms. A reused snapshot may have more [deferred excesses](deferred-excesses.md), so one that gives no answer is followed by a new one, and starts no growth.

## The preview

For a deep tier, the prepared listing is also sent as an approximate answer, at most twice. Its cut is durable and its bounds are sound, like those of any other. The Java client fetches it as
[differences](packed-trees.md) from the first answer. If no site arrives, the last answer has the same snapshot, whose first page is already sorted, and the download is a few bytes for each batch.

## Gain

In `EarlySnapshotTest`, with syncs of 100 ms, an exact answer arrives within 1,815 simulated ms instead of after 1,926. So does a converged one behind later commits, with tasks of up to 200 ms.
It gains nothing when late sites keep arriving, and then costs a snapshot for each arrival after 1.55 s, which queries share.

`LaggingAnswerFaultsTest` checks all promises with sites that arrive around 1.8 s, absent sites, expiries and failovers. The general scenarios had only 3 previews.

## A stall before the delay begins

In both real days, four queries spent 0.25 to 0.6 s in `checking` when a copy was killed, and their 1.8 s began that much later. I first blamed the audit log. The second day's samples show the event loop building
status reports for 0.8 s: each of the replay's 75 workers fetches the membership then. `SharedComputation` now gives all waiting requests one report, and pauses twice as long as it took. No day has measured it.
