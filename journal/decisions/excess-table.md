# The excess table

## Problem

After the counts had become cheap, the excesses were the leader's largest cost in the real day at 80d7520b: 0.22 cores for adding, 0.05 for decoding and 0.11 for
the checkpoints' export. In the 40 s of the expiry they took 1.1 cores, and deep snapshots waited behind them. The table had one open-addressing hash table for every 16 parents,
and a bound for each parent. A checkpoint's copy made the next replies clone all 0.7 GB of those tables, which the collector then copied again.

## Limit

A deep refresh has 5,800 changes for a table of 48M entries, and an expiry 570,000. Decoding one takes 22 or 9 ns. A design that touches memory only in sequence would add about
4 ns to append a change, 8 to sort it and 10 to merge it with four old entries: about 45 and 30 ns.

## Options

The data are the replies of 19 sites in a multiplied day. Their items were shifted to give 48M distinct candidates, as 600 real sites have. Times are thread CPU time with decoding, on a
machine with a load of three times its cores.

| Option | ns for each change | Verdict |
|---|---|---|
| The hash tables, 284 refreshes summed first | 80, against 164 one by one | A second of refreshes shares almost no cache line |
| The same with 19 expiries summed first | 59, against 90 | Even with locality, probing costs 50 ns. This ruled out a write buffer before the hash tables. |
| A buffer for every 256 parents | Not built | Its 36,000 tails would be a cache miss each |
| Keeping replies encoded, with a margin for all candidates | Not built | 150 replies a second raise it by 1.7% of the threshold each second |
| Immutable sorted runs | Not built | 64 MB of new long-lived arrays a second, which the collector copies in its pauses |
| **Partitions with a tail, a recent run and a base, merged in place** | Below | Chosen |

| Three alternating runs | Hash tables | Partitions |
|---|---|---|
| A refresh, ns for each change | 158, 173, 152 | 74, 75, 71 |
| An expiry | 73, 76, 77 | 50, 51, 50 |
| Encoding a checkpoint, s | 3.8, 4.0, 4.2 | 1.8, 1.9, 1.8 |
| Estimated size, MB | 692 | 771, of which about 130 are a reserve for the recent runs |

## Decisions

**A search must not merge.** Merging all partitions takes about 150 ms, and a deep tier has a snapshot every second. So each page of 16 parents has three bounds, from cheap to tight: its last
bound plus all increases in the tail, the sum of the two runs' bounds, and the exact maximum after a visit. A partition sorts its tail only when the first reaches the cutoff.

**Partitions grow with the plan index,** from 16 to 16,384 parents. The first parents have most candidates of a small site, and one lock would serialize a build.

**A large sum is several entries.** Key and value share a `long`, which leaves 25 bits. A map for the overflows would have needed a branch in every reader.

## What remains

- `Arrays.sort` merges the few long runs of an expiry with unpredictable branches, at 12 ns an entry. Its vectorized quicksort takes 8.
- The bound is by page and no longer by parent, so a launch with absent sites visits more rows. The search took 0.09 cores of the leader before and 0.13 after, in different parts of the day.
- A list of the candidates above half the slack was planned and not built. The bounds serve the same purpose without a second structure.
