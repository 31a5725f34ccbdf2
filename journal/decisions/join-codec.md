# The join codec

## Problem

At 150 times real time, the largest site sends 340 KB every 4 s. On a link of 2 Mbit/s that takes 1.4 s, and queries of all tiers wait behind it. In a multiplied
day, 47% of the deep queries and 15% of those between 0.005% and 0.05% had a lagging site.

## Decision

Under inserts, a join changes only if both of its operands do, and by no more than either. `JoinCodec` visits only those joins, and codes each with an adaptive
binary coder, given its depth, its operands' changes and the two previous joins. A vector without that property, such as one with an expiry, keeps the usual codec.

The data are six commits of one site, half of them in a launch. Times are the best thread CPU time of 12 runs, on a machine with a load of three times its cores.

| Plan, site | Entries | Usual bytes | Join bytes | Encoding, ms | Decoding, ms | Usual decoding, ms |
|---|---|---|---|---|---|---|
| 9.1M, 7.5M baskets | 122,083 | 78,139 | 27,745 | 25 | 23 | 1.6 |
| 9.1M, 23.6M baskets | 558,954 | 237,310 | 95,077 | 71 | 66 | 5.0 |
| 1.5M, 7.5M baskets | 61,521 | 35,895 | 17,788 | 11 | 10 | 0.6 |
| 1.5M, 23.6M baskets | 196,362 | 90,838 | 52,569 | 25 | 23 | 2.1 |
| 39,000, 23.6M baskets | 22,520 | 10,108 | 8,304 | 3 | 2 | |

The largest site's commit falls from 338 to 158 KB. Decoding takes 14 times as long, so only refreshes of 80,000 to 2 million entries on slow links use it.

### Who selects it

| Option | Verdict |
|---|---|
| The leader, from the time of each reply | That time includes the site's counting and the leader's own queues. An overloaded leader would select the dearer codec for all sites. |
| A setting for each site | Nobody would keep it current |
| The sender of the bytes, from its window's size | A link of 10 Mbit/s with short messages never grows its window, and looked slow |
| The sender, from the distance between acknowledgements | Chosen. `Uplink` marks the request, so an aggregator's slow link counts too. |

### What is stored

The followers, the cleaner and the readers of absent sites' vectors would each need the plan, and would pay the decoding again. So the leader converts the
reply once, before it stores it. That adds the usual encoding and decoding, and changes no stored format.

### Ordering the decoded entries

The traversal is breadth-first, and a vector is in plan order. Sorting took 9% of the workers of a new leader in a launch, on [multiplied sites](../measurements/multiplied-limits.md). The decoder now
ranks the indexes with the encoder's bitmap, which takes 1%, in one profile each. It costs a pass over 8 bytes for each 32 itemsets of the plan.

## Wrong guesses

- I expected a breadth-first traversal with prefetches and without branches on the coded bit to decode in 7 ms, against 28 for a depth-first prototype. The profile is flat:
  a quarter for the plan's cache misses, a fifth for the coder, and the rest for the bookkeeping of 500,000 joins.
- A full multiplied day at 3b0bda34 still had 63% of the deep queries lag, which looked like the codec's failure. The leader's profile of that commit had no sample in `JoinCodec`: since the
  multiplier composed its own refreshes, it had dropped the plans that it needs for them. Runs from b4d447e0 until cf320f84 therefore lack the codec's gain, and its cost.
- The encoder first found its values in a hash table, and took 356 instead of 71 ms for the largest vector.

## What else could shorten a slow link's refresh

In the [real day](../measurements/waits.md), a deep refresh at 2 Mbit/s took a median of 0.66 s: 0.10 at the site, 0.47 on the link or behind other tiers' replies, and 0.09 at the leader.
These are the bytes of generated batches in a multiplied cluster's plans, for a site of 22M baskets unless stated.

| Batch | 42,000 itemsets: usual; join | 1.6M | 9.2M |
|---|---|---|---|
| One commit, 1,699 baskets | 10; 8 KB | 91; 49 KB | 207; 89 KB |
| The same in a launch | 10; 8 | 90; 48 | 209; 86 |
| Four commits | 17; 14 | 245; 141 | 626; 322 |
| A day's file at an average site, 90,153 baskets | 28; 26 | 595; 443 | 2,433; 1,575 |

So the commit takes 148 KB, or 0.59 s, which is the limit that was computed for it. None of the following is built.

| Idea | Gain | Why not |
|---|---|---|
| Use the common prefix too: a join changes by at least the sum of its operands' changes minus the prefix's | 4 to 6%, in four choices of contexts; decoding took up to half longer | Measured. I had expected a third, but the two previous joins already reveal most of it. |
| Code the deep tier given the 1.6M tier | At most 49 of 148 KB, or 0.2 s; an estimate | Both tiers would need the same range, a map between their plans at every site and the leader, and an order of their replies. |
| The join codec for a file in the deep tier | 3.4 of 9.7 s of lag at a slow site | It takes the leader 0.48 s for each. The site lags either way, and a [lagging answer](early-snapshot.md) now ends in time. |
