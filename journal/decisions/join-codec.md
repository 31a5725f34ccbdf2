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

## Wrong guesses

- I expected a breadth-first traversal with prefetches and without branches on the coded bit to decode in 7 ms, against 28 for a depth-first prototype. The profile is flat:
  a quarter for the plan's cache misses, a fifth for the coder, and the rest for the bookkeeping of 500,000 joins.
- A full multiplied day at 3b0bda34 still had 63% of the deep queries lag, which looked like the codec's failure. The leader's profile of that commit had no sample in `JoinCodec`: since the
  multiplier composed its own refreshes, it had dropped the plans that it needs for them. Runs from b4d447e0 until cf320f84 therefore lack the codec's gain, and its cost.
- The encoder first found its values in a hash table, and took 356 instead of 71 ms for the largest vector.
