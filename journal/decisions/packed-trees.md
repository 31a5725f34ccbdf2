# Packed trees and their differences

## Problem

In the [real day](../measurements/waits.md), 78 of the 155 queries above 2 s had waited up to 1.8 s for a late site. About 60 of those passed 2 s only by their download,
which took 0.15 to 0.45 s. Nearly all answers of a day are converged ones. Those had two distinct columns of 64 bits, and were never encoded ahead.

The limit: 3.9M rows need 10 MB, or 0.17 s at 60 MB/s, so no encoding of a whole result ends by 2.0 s with any slack. The bytes must move during the wait.

## Options

| Option | Verdict |
|---|---|
| Encode the likely tree ahead, at the server only (built for exact answers in 0.5.0's first version) | Removed. It leaves the transfer, and a site that arrives wastes all of it. |
| Send the late sites' replies as corrections | The client would need the plan, the bounds and the masks. |
| A base that is made for the purpose, with a lower threshold | Rows that no answer lists would need their own disclosure rules. |
| The previous query's result as the base | An analyst's next threshold is lower, and often in another tier. The parameter `base` permits it; no client does it. |
| **An approximate answer as the base, and differences from the values that were sent** | Built. Both trees are ordinary results of this client, so a difference discloses nothing, and any correction is possible. |

The server keeps a bitmap of the base's plan indexes and its counts in 31 bits, 4 bytes a row, and no snapshot. The key is the client and the result id.
The [preview](early-snapshot.md#the-preview) is a further base, after which nothing remains unless a site arrives.

The Java client starts after 0.5 s, and only from 1M rows. Python downloads packed trees without a base: it needs 1 to 4 s to expand such a result, and its
query does not say that a download follows. The console reads pages, and no whole result.

## Gain of the encoding

The data are the first and the last answer of a query at 0.0018% in a multiplied day: a plan of 9.2M itemsets, 4.03M and 3.85M rows, and 470,000 baskets between them.
Times are thread CPU time for the tree and all its batches, with an analyst's mask: the medians of five in each of three alternating processes, on a machine with three times its cores in load.

| Encoding of the last answer | MB | CPU time, ms | Slowest single run |
|---|---|---|---|
| Arrow columns, at b8a9c203 | 23.3 | 448, 419, 386 | 512 |
| Packed | 10.6 | 120, 127, 134 | 213 |
| Differences from the first answer | 3.5 | 78, 75, 78 | 86 |
| Differences from an equal preview | 0.18 | 45, 44, 47 | 47 |

A query with both bases therefore costs about 250 ms instead of 420, and only 45 of them follow its last answer. A preview that a late site outdates also costs its packing.

The Java client reads the columns in 116 ms instead of 222, and Python takes about 0.2 s either way (one process each).

- Byte planes take 2.7 instead of 6.1 bytes a row, because a bound is its difference from the estimate. That is one number for most batches, which their extreme counts prove.
- Finding the ancestors and items of 3.9M rows took 22 of the constructor's 36 ms. An itemset with an exact count has all its subsets listed, so only the others are visited.
  Each batch still checks that. The warm-up's random counts violated it and halted every coordinator, which only the Python tests noticed; it now has a test.

## Wrong guesses

- I expected 15 ms for the differences. My first version took 187 ms, as long as a whole tree, because it allocated 20 arrays of 64 bits for each batch.
- Zstandard is over half of the time. It needs 3 to 4 ns for a byte of low entropy, where it finds many short matches, and under 2 for a random one. A minimum match of 7 changed nothing,
  and level -5 saved a fifth of the time for 40% more bytes. So differences save bytes, but little CPU time unless the trees are equal.
- Differences without any change took 30 ms to compress. That was a new Zstandard context for each of 1,900 tiny buffers; with reused contexts it takes 5 ms.
- A count above 31 bits first made its row a new one. Its children then referred to a base row that the client had not matched.

## The second real day

[That run](../measurements/waits.md) had this and the preview, among many other changes. Queries above 2 s with a download of 0.15 s or more, without a step and before the failover, fell from 50 to 9. The seeds differ.
Four of those were deep queries whose answer was ready at 1.8 s. Two changes followed, which no day has measured: the base starts at 0.5 s instead of 1 s, because three at once were still in progress at 1.8 s
by my reading of their times, and a tree that equals its base is only a schema, which saves the 45 ms above.

## NDJSON

The same last answer is 402 MB of text and 54 MB with Zstandard, if item codes have six digits. Sorting takes 0.07 s of CPU time, and by a sample of a quarter of the rows, finding the items takes 0.5 s,
printing 0.9 s and compressing 0.9 s. At 60 MB/s the transfer alone ends 2.7 s after such a query began, if it has waited for a site. So the target of 2.5 s cannot be met for the deepest lagging queries,
unless the client downloads the preview. Encoding a preview's text ahead is not built: each site that arrives would waste 2 s of a busy leader's time.
