# From the last site to the last byte

## Problem

A site may lag after 1.8 s, and a query should end by 2 s. In the [second real day](../measurements/waits.md#the-second-run), 37 queries missed that only by what followed the wait. At the leader, 54 answers began
after more than 1.84 s: 31 of the deep tier, 11 of the 0.005% tier in the expiry, and 12 others. Everything below is read from that day's samples and events, and measured on the replayed sums and replies of a multiplied day.
**No real day has measured the changes.**

## What was already in place

The [early snapshot](early-snapshot.md) prepares the snapshot, the durable cut and the listing for the sites that would lag at 1.8 s, and the client downloads its preview. But the last site of a deep query usually arrives
between 1.5 and 1.8 s. That voids all of it, so the path after an arrival decides, and preparing more does not help.

The 1.8 s count from the request's arrival at the event loop, after `checking`, which has a p99 of 0.05 s. A client's retry starts them again. Both stay: an earlier start would let sites lag that this leader has asked for less time.

## The path, for 9.0M itemsets and 3.4M rows

Thread CPU time in ms, on a loaded machine. A range is that of the means of three processes, which alternated with the old code.

| Stage | Before | After | Limit |
|---|---|---|---|
| Waiting for a snapshot in progress, when there is one | 93 to 110 | 25 to 35 | 12 |
| Waiting for the planner, every 1.4 s in that day | 268 to 288 | 18 to 20 | 8: one pass over the counts |
| The [snapshot](candidate-search.md); the cut is made durable meanwhile | 93 to 110 | 25 to 35 | 12 |
| Listing, and counting the rows | 13 to 14 | 13 to 16 | 8 |
| The first page | 13 to 14 | 4 | 1 |
| The tree's bitmap and items | 2 | 2 | |
| Its differences from a preview, 0.7 to 1 MB, on three threads or more | 47 to 53 in all | 44 to 50 | About 20 |

Without the first two, that is about 0.15 s before and 0.07 s after, on idle cores and without round trips. The multiplied day showed about twice the CPU times on a saturated leader.

## The planner selected a margin that it could not use

`selectJoins` had 30% as many samples as all snapshots, although nothing was polled for five minutes. The deep plan had no room for a margin. By elimination, the limit was the sites' capacity; the day did not record it.
So the bound stayed near the support, and the policy asked for growth after each pause of a second. Each time the planner selected the whole margin, for 160 to 200 ms in which no reply was added, and then omitted it.
Outside the expiry, a deep reply's time from its arrival to its addition had a median of 5 ms and a 90th percentile of 0.13 to 0.26 s.

A plan above that limit now selects only what the threshold requires. The decisions were equal. The multiplied days do not show this, presumably because their real sites have more memory.
A plan just below the limit, with a margin that exceeds it, still pays for the selection.

## A small tier's forecasts waited behind the deep tier's

In the expiry, replies of the 0.005% tier took 100 to 200 ms to be added while most workers were idle. The tier stopped exactly while the deep tier added a batch, and the smallest tiers went on.
An addition reads its forecast from the reply log, whose three readers were first in, first out. So a read of 0.5 MB waited behind up to 32 of 3 MB, and each snapshot behind that read. That is inferred from the events' times; the waits were not traced.

The smallest read now goes first. From the page cache, one behind 32 takes 1.4 to 1.7 ms instead of 9.8 to 13.9, and the 32 take as long as before.

## Smaller changes

| Change | Gain |
|---|---|
| The first pass over a snapshot leaves the bitwise OR of every 2,048 estimates, and later selections skip blocks below their threshold | The first page, above |
| The statistics read the items' caps without intermediate maps | 4.2 to 4.6 ms before and 2.7 to 3.5 after, for 1.5M itemsets |

## Tried, or seen and left

| Idea | Result |
|---|---|
| The maximum of each block instead of the OR | Its loop took 3 to 7 ms, of the 9 that it saves |
| Other Zstandard settings for a retained snapshot, which takes 45 ms beside the download | A small hash table saved 3 ms, and level -3 another 6 for 70% more memory. Unchanged. |
| A faster [join codec](join-codec.md) | 55 ms for 387,000 entries. The profile is flat: 30% the coder and its bookkeeping, 20% the plan's cache misses, 10% the sort. It delays the arrival, and not what follows. Unchanged. |
| Draining a small tier's [deferred excesses](deferred-excesses.md) faster than 20 replies a second | When all sites expire within 9 s, a step 10 s later flushed the rest, and stopped the 0.005% tier for 1 s in a multiplied day, by its samples. A faster drain would compete with the expiry itself. Not built. |
| Snapshots that pass a round of deferred excesses | Such rounds held deep snapshots for 0.4 to 2 s on four cores. Their size follows their wait, so the faster snapshot should shrink them. Not built, and not measured. |

## The leader's CPU time

These changes remove about 0.2 of the real day's 2.8 cores, by their shares of its samples. The target of 2.5 of 4 cores is still missed on multiplied sites, which used 3.3, and nothing large remains:

| Share of the Java threads' samples in a multiplied day, before these changes | |
|---|---|
| Network threads | 25% |
| Event loops | 15% |
| Adding excesses; counts and forecasts | 12%; 8% |
| Disk threads | 7% |
| Requests; packing and encoding results | 6%; 5% |
| Join codec | 5% |
| Candidate search | 5% |
