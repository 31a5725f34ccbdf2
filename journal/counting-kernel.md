# The counting kernel

A cold query waits for the largest site's scan, so the kernel is on the critical path. Unless stated otherwise, figures
are for one generated site (seed 1: 7.5M baskets, 76M items; 12,541 frequent items and 818,325 itemsets at 0.005%) on
one virtual core of an AMD EPYC with AVX-512. The machine was shared, with a load of 20 to 70 on 32 cores, and separate
runs differed by up to 30%. Ratios marked "alternated" come from variants in one JVM, run in turn, three times each after
a warm-up. Even there, 5% is noise.

## Roofline

| Quantity | Value |
|---|---|
| Sequential increment in L1 | 0.31 to 0.55 ns |
| Entries in all first-level projections | 615M, of which 72M are separators |
| Histogram floor for all pairs | 0.2 to 0.3 s; the kernel's histograms take 0.31 s |
| Entries left after reducing to frequent pairs | 277M |
| Random read of one basket, with misses overlapped | 20 ns, so 1.5 s for all occurrences |
| Projections written and read once, 16 bits an entry | 2.5 GB |

We did not count the increments below pairs. The prototype's 1.41G on similar data gives a floor of 0.45 to 0.8 s here.
Compiled mining takes 4.2 to 6.5 s, depending on the host, about 9 times that. **The target of 5 times is missed.** No step dominates: projecting
28%, filtering 15%, intersections 15%, building bitmaps 8%, histograms 6%, sorting 5%. Moving entries costs more than
counting them.

## Steps

| Version | Mining, s | Level-wise expansion, 11 rounds, s | Full plan scan, s |
|---|---|---|---|
| Occurrence lists, 32-bit ranks, `System.arraycopy`, histograms at every depth | 35 | about 100 (plan of 914,000) | 41 |
| 16-bit ranks, vector gather and sort, bitmaps | 11.3 | 36 | 9.9 |
| Sequential scatter; rounds skip rows and short baskets | 6.6 | 17.5 | 5.4 |

**Gather lost to scatter.** With vector moves, the gather still took about 40% of a scan. We guessed that the loop
overlapped too few misses and added a loop that only touches 256 baskets ahead. That loop alone took 20 ns an occurrence
and the total did not change, so the memory system was the limit. Scatter reads the baskets sequentially and appends each
prefix to its projection, which needs no occurrence lists: about 1.4 s in place of 3 to 4 s. It costs one more pass over
the sorted baskets for each range of ranks, with a vector comparison.

## Each technique by itself

Time of mining at 0.005% with one change, relative to the kernel, alternated.

| Change | Time | Decision |
|---|---|---|
| No bitmaps | 2.96 | Bitmaps kept |
| Bitmaps wherever their memory bound allows | 0.98 | The estimate stays, because intersections are quadratic in the extensions |
| Cost of an entry: 3 or 14 vectors against 6; 40 against 14 | 1.08, 0.91; 1.05 | 14 |
| All scalar | 1.65 | |
| `Arrays.sort` for each basket in place of the vector rank sort | 1.20 | Rank sort kept |
| Keep baskets with fewer than two items | 1.04 | They are dropped; incremental rounds raise the minimum |
| Plain loop in place of the vector population count | 0.97 | Removed, then restored: see below |
| No `Long.compress` of bitmaps to the parent's baskets | 0.95 | Compression removed |
| No vector bitmap prefilter before the table lookup | 1.00 | Prefilter removed |
| Blocks of 1M or 16M entries in place of 4M | 0.98, 1.02 | No effect once access is sequential |
| Ranges of 1/4 or all of the baskets' size in place of 1/2 | 0.90, 1.03 | 1/4 |
| Clear the projections first, to load them into the cache | 1.07 | Rejected |
| Copy 16 entries at a time in place of 32 | 1.05 | Rejected |

Removing the vector population count was a mistake. On an idle machine (seed 7, three runs), the mining phase of `mine`
took 9.2 to 9.9 s without it and 7.5 to 7.9 s with it. We did not find why the alternated runs showed no difference, so
the other ratios near 1 deserve a second run on an idle machine.

These three were timed as extra steps on the real first-level projections, and not built into the search:

| Technique | Measurement | Why it lost |
|---|---|---|
| 16-bit counters | 0.41 s against 0.31 s | Slower, before any overflow handling |
| A bit mask for the 64 most popular items, counted by bytes | 0.48 s + 0.22 s for the other items, against 0.31 s | They are 3.3 entries a prefix, fewer than the mask's 8 bytes |
| Merging equal reduced baskets | 1.44 s to remove 21% of the entries | Costs more than all bitmap work, and weights rule out population counts |

## Incremental scans

A round that expands level k needs no histogram above that level and no basket with fewer than k needed items, so each
node carries the depth of its nearest reported count. Rounds then took 2.6, 3.8, 3.5, 2.5, 1.9, 1.3, 0.66, 0.54, 0.34,
0.21 and 0.15 s. The property test found that a skipped row can name an item that an earlier row had pruned.

A poll of 5,000 scattered itemsets still projected most occurrences. The signature filter cut it from 1.76 s to 1.32 s
(one run each). With a table that accepted everything, it added 0 to 10% to mining, so full scans bypass the table.
The same commit sized blocks by extrapolation and halved the ranges. On an idle machine, the three together cost `mine`
6% (7.2 s to 7.6 s) and raised its peak memory at 0.005% from 837 to 1,048 MiB, although the sizing was meant to
allocate less. We have not separated them. A cold query, one scan and one to three polls, should about break even.

**Keeping projections between rounds** was rejected by size and not built. The reduced projections take 550 MB at 16
bits, of a budget of 1 GiB. Keeping only the sorted baskets (170 MB) would save about 0.7 s a round, and speculation
replaces most rounds by one scan.

## Threads

`ScanBenchmark --seed 7`, idle machine, compiled code, median of three, before the signature filter. The cores are virtual.

| Threads | 1 | 2 | 4 | 8 | Speed-up at 8 |
|---|---|---|---|---|---|
| Mining, s | 6.47 | 3.44 | 1.89 | 1.12 | 5.8 |
| Full plan scan, s | 6.34 | 3.38 | 1.84 | 1.07 | 5.9 |

That is just below the target of 6.

## Batch updates

A 580-basket batch on a plan of about 850,000 itemsets takes 6 ms on an idle machine and 9 ms under load, and yields
154,000 counts at watermark 0. One basket takes 0.2 ms, which is the cost of the arrays that are sized by the dictionary
and the plan's items. Matching rows with the plan takes 60% of an update. We blamed mispredictions, but extracting rows
without branches changed little (9.4 ms to 9.3 ms). Cache misses in the plan are the next guess.

## Closed itemsets

Two equal baskets of 45 items have 2^45 frequent itemsets and one closed. Merging perfect extensions in the main search
would still emit a number of nodes that is quadratic in the basket length, and would need a subsumption pass. A separate
closure enumeration is smaller. `mine` uses it only when the complete result exceeds the limit.
