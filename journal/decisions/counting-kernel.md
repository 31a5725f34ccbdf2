# The counting kernel

A cold query waits for the largest site's scan, so the kernel is on the critical path. Unless stated otherwise, figures
are for one generated site (seed 1: 7.5M baskets, 76M items; 12,541 frequent items and 818,325 itemsets at 0.005%) on
one virtual core of an AMD EPYC with AVX-512. The machine was shared, with a load of 20 to 70 on 32 cores, and separate
runs differed by up to 30%. Ratios marked "alternated" come from variants in one JVM, run in turn, three times each after
a warm-up. Even there, 5% is noise.

The sections up to "Closed itemsets" describe the first kernel. "The second kernel" replaced its projection, its
signature filter and its thread phases. "AVX2 and the full scan" has the latest changes, and
[small-steps.md](small-steps.md) replaced the filter of incremental scans.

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

## The second kernel

The cold query and the ratio to the floor were both missed, so we redesigned the steps that move entries. Figures are
for seed 7 (7.5M baskets), a plan of 976,146 itemsets (minimum count 335), watermark 200, G1, and no huge pages. The load
was 40 to 110 on 32 virtual cores, as on a busy site machine: a core issued about 4 instructions a cycle at 3 GHz, and
equal runs differed by 20%. Most steps are therefore judged by `perf` samples of the changed loops with inlining off, from
one to four runs each, and not by the total. Both kernels give the same digest of all counts.

### Where the work is

| Ranks | Prefixes | Entries | Entries after reducing | 512-bit intersections, third item | The same, deeper |
|---|---|---|---|---|---|
| Below 128 | 18M | 80M | 69M | 55M | 251M |
| 128 to 1,023 | 24M | 207M | 155M | 620M | 56M |
| From 1,024 | 24M | 322M | 60M | 11M | 3M |

| Limit | Measurement | Time |
|---|---|---|
| Histogram floor | A search without bitmaps makes 1.79G increments to mine 0.005%, and 1.91G for the plan; 0.38 to 0.5 ns each in the kernel's own histograms | 0.7 to 0.95 s |
| Intersections | A C loop takes 0.37 ns for each in L1, and 0.51 ns unaligned in L2 | 0.37 to 0.5 s |
| Reading the projections once | 1.2 GB at 3.3 to 8 GB/s, depending on the load | 0.15 to 0.36 s |

The first kernel took 6.5 s: projecting 2.0, reducing 1.0, intersections 1.05, sorting and filtering 0.8, histograms 0.5,
bitmaps 0.4. It also read the sorted baskets about 25 times, which is 4 GB.

### Changes that stayed

| Change | Affected loops, before and after |
|---|---|
| Forward prefixes from bucket to bucket in reused chunks | 2.0 to 1.65 s; allocation 568 to 273 MiB |
| A length in each record, so that forwarding does not decode | 1.65 to 1.35 s, but loading rose to 0.3 s |
| Load whole baskets into one bucket and forward that | 0.3 to 0.09 s, of which forwarding took back about 0.17 s |
| Read each cache line of a bucket, forward it, and only then search it | 1.45 to 1.25 s |
| Chunks of 2,048 values for 1,024; 4,096 with groups | About 0.2 s less; then within noise |
| Groups for ranks from 1,024 | One thread: equal time, 26 MiB less. Eight partitions: 7.1 to 5.1 CPU s |
| Write bitmaps without reducing, after a vector test of a 1,024-bit signature | 1.45 to 0.64 s |
| Write them through a tile indexed by rank | 0.64 to 0.35 s |
| Count two by four intersections at once | 1.05 to 0.75 s |
| Map and compact entries in separate loops | 0.19 to 0.07 s |
| Extract a row with a branch | 0.17 to 0.07 s; equal on batches |
| Read the plan's children ahead | A 578-basket update: about 10% less in five of six comparisons |
| Weigh an intersection 4 times without 512-bit vectors | Scalar mining of 0.75M baskets: 2.0 to 1.8 s, measured as an entry cost of 4 |
| `InlineSmallCode=600` and early compilation of the vector loops on sites | The first two scans on one core: 5.9 and 6.9 s to 4.3 and 5.1 s |

### What failed

| Attempt | Result |
|---|---|
| A loop for long records inside the forwarding loop | 1.7 s against 0.7 s: one cold call made C2 spill on every record |
| Separate loops for a record's target and its copy | 0.94 to 1.15 s against 0.7 s |
| 32-byte or masked stores of a record | 0.8 s against 0.7 s |
| Reading the targets of a batch of records first | 30 to 60% slower |
| `Long.compress` below the third item | Saved 0.15 to 0.25 s and cost 0.4 to 0.6 s |
| Blocks of 8 to 32 rows of intersections | No change. The vector units are the limit; four by four would gain 12% in C |
| Bitmaps aligned to cache lines | 0 to 0.2 s, and a heap array has no known address |
| Clearing bitmaps just ahead of the writes | No change. We blamed misses, but the loop had 14 instructions a bit |
| A sorting network for baskets of up to 16 items | 0.21 to 0.26 s against 0.23 to 0.43 s; too little for a second sort |
| Scalar decoding by table or in two loops | No change in `mine` on kosarak |
| Descending order of siblings, for the prefetcher | No change; kept because the code is shorter |
| Partitions of 16M entries, to shorten allocation pauses | 215 MB against 175 MB |

**Two vector species of one element type are unsafe.** Records were copied as 32 shorts and encoded as 16, so both shared
the type profile of `ShortVector.intoArray`. In some processes, and later in most, C2 then allocated a vector for each
record for the life of the process: 7 GB a scan, and up to twice the time. We first blamed a vector subtraction, and 16
clean runs on 0.75M baskets seemed to confirm that fix, but small inputs rarely show the fault. With one species, 7 of 7
runs on 7.5M baskets were clean while the old code still failed. No test detects such a fault, so compare allocated bytes
after each change of a vector loop. For the same reason the two kernels cannot be compared in one JVM.

### Threads

| Design | Result |
|---|---|
| A barrier after each range of ranks | 7 CPU s on 8 threads against 3.8 s on one |
| No barriers, one lock for each store | Still 7 s. The cause was the chunk size, which shrank with the partition: 7.1, 6.3 and 5.0 s at 256, 512 and 1,024 values. Groups keep chunks large |
| Locking the stores in one order | The threads formed a convoy, and forwarding ran on one core |
| Each thread forwards its own store ahead of the search | 0.77 s against 0.83 s on 8 cores for taking any free store (alternated, five runs) |

With one working thread, 2, 4 and 8 partitions cost about 3, 8 and 12% more than one.

A scan takes 3.6 s on one thread, 1.13 s on 4 and 0.93 s on 8 (medians of three). **That is a speed-up of 3.9, so the
target of 6 is missed.** Other processes shared the last four cores, and only 5.3 cores worked for the scan on average.
It also takes 5.1 CPU s there, which would limit the speed-up to 5.6. The first kernel's 5.9 was on an idle machine.

### Incremental scans

A signature accepted most long baskets. The filter now intersects the bitmaps of an itemset's four rarest items for 479
baskets at a time. Its first form, with an array for each condition and a pass for each rank, was slower than the
signature (2.6 s against 2.3 s). It costs about 0.11 s for each 1,000 conditions, plus the matches: 15,000 took 3.0 s, and
25,000 without a filter 1.9 s, hence the limit of 8,000. Testing each distinct pair of rarest items first is untried.

Keeping sorted baskets between steps is still not built: a filtered scan sorts only the matching baskets.

### Results

One pinned core, four processes of each kernel side by side, median and range, in this order in each process. Only the
second kernel has the sites' compiler options and reuses its array between scans.

| Step | First kernel | Second kernel |
|---|---|---|
| First scan of the process: mining at 0.05%, s | 5.3 (4.5 to 5.8) | 4.2 (3.6 to 4.8) |
| First sample of 490,000 baskets at count 16, s | 0.98 (0.89 to 1.30) | 1.16 (1.03 to 1.26) |
| Plan scan, twice in each process, s | 5.1 (4.6 to 6.2) | 3.6 (3.4 to 4.6) |
| First expansion of 4,000 candidates, s | 2.4 (1.9 to 2.6) | 1.6 (1.0 to 1.9) |
| Mining at 0.005%, s | 5.5 (5.0 to 7.1) | 3.5 (3.2 to 3.7) |
| The sample again, s | 1.10 (0.92 to 1.25) | 0.57 (0.49 to 0.63) |
| The expansion again, s | 1.56 (1.41 to 1.82) | 0.91 (0.84 to 1.03) |
| Expansion of 40 candidates, s | 0.38 (0.30 to 0.46) | 0.12 (0.12 to 0.17) |
| Update of 580 baskets, ms | 9.9 (7.7 to 10.4) | 10.4 (9.7 to 11.9) |
| Update of 17,000 baskets, ms | 74 (70 to 89) | 91 (78 to 110) |
| Update of 520,000 baskets, ms | 453 (364 to 528) | 313 (301 to 455) |
| Four plan scans at once on four cores, one process, s | 6.3 (6.3 to 6.4) | 4.5 (4.4 to 5.1) |
| Allocation of a plan scan, MiB | 568 | 282, or 115 with a reused array |

The scan is 1.4 times as fast, not the 2 that we aimed at. Mining takes 3.9 times the floor at 0.5 ns an increment,
which is the usual cost under this load, and 5.2 times at the best 0.38 ns. Forwarding and decoding are a third of a scan,
intersections a fifth, sorting an eighth, bitmaps and histograms a tenth each.

Small updates became 5 to 25% slower, and we found no single cause. Half of a 580-basket update is cache misses in the
plan's four arrays. A packed copy of the plan in search order is untried; it would take 12 to 16 MB for each plan.

Compiled mining of real files, in ms, median of five in one process:

| File and minimum count | Vector: first, second kernel | Scalar: first, second kernel |
|---|---|---|
| kosarak, 991 | 430, 384 | 811, 469 |
| retail, 5 | 172, 297 (182 at best) | 220, 226 |
| mushroom, 813 | 34, 46 | 69, 40 |

Mining on one thread, in CPU seconds: the median of three compiled runs, and one run at 75M. Memory is the heap allocated
by one scan with its result, which bounds its peak. The baskets take another 22 bytes each outside the heap.

| Baskets | Support | Itemsets | 512-bit vectors | 256-bit vectors | MiB |
|---|---|---|---|---|---|
| 0.75M | 0.05% | 18,818 | 0.27 | 0.28 | 20 |
| 0.75M | 0.005% | 862,247 | 0.45 | 0.81 | 93 |
| 0.75M | 0.002% | 4,485,150 | 1.05 | 2.0 | 375 |
| 7.5M | 0.05% | 18,723 | 1.8 | 2.1 | 150 |
| 7.5M | 0.005% | 813,337 | 2.9 | 7.0 | 68 and a reused array of about 160 |
| 7.5M | 0.002% | 3,403,403 | 6.4 | 13.8 | 439 |
| 75M | 0.05% | 18,754 | 26 | 30 | 1,457 |
| 75M | 0.005% | 809,353 | 50 | 115 | 1,820 |
| 75M | 0.002% | 3,345,148 | 88 | Not measured | 2,254 |

Ten times the baskets take 14 to 17 times as long. We did not profile that. Projections and bitmaps no longer fit the L2
cache there, so blocks of rows, which gained nothing at 7.5M, deserve another trial. Without a vector population count,
intersections dominate, and the second kernel is no faster than the first.

## AVX2 and the full scan

Figures are thread CPU time for site 73 of the local model (7.5M baskets, 84M entries), with plans mined from a sample of
all 600 sites: 1,473,732 itemsets, or 35,957 for 0.05%. The load was 30 to 90 on 32 virtual cores, and equal runs differed
by up to 50%. So a loop's time is its `perf` samples in two or three scans. Every variant gave the same digest of all counts.
AVX2 means `-XX:UseAVX=2` on an EPYC that has AVX-512; no older processor was available.

### AVX2

The large plan took 12.2 s, against 5.7 s with AVX-512. The emulated population count makes an intersection about five
times as slow (3.9 s), and the cost estimate avoided more of them by the sparse recursion (3.6 s). The steps that both
paths share took about 4.3 s, which is the floor of this work.

| Change | Own effect on AVX2 | With AVX-512 |
|---|---|---|
| A triangular matrix for the first joins of a wide projection; copies of 16 entries without a call | 12.2 to 10.0 s. The sparse recursion left the profile | Equal: a matrix entry costs about five intersections |
| `Long.compress` of three or more bitmaps to their prefix's baskets | 10.0 to 7.5 s, side by side | Costs 0.55 s and saves less, so it is off |
| Vector moves when a tile is flushed | About 0.1 s | The same |
| Keeping the compressed word in a register | Within noise | Unused |

Rejected on operation counts, and not built: carry-save adders (at most 1.7 times as fast, and only for intersections),
and upper bounds from folded bitmaps (they would exclude about half of the joins at a quarter of the cost).

### Forwarding

It takes 33 to 45% of a scan: 90M records at about 20 ns. The first trials compared whole scans or profiles and showed only
noise. **What worked** was to put all variants in one scan, choose one at random for each chunk, and sum each one's time.
Two copies of one variant then agreed within 2%.

| Variant | Time of forwarding | Decision |
|---|---|---|
| Copy the second 16 values only for a long record | 0.80 to 0.83 | Kept. We had assumed that the mispredictions cost more |
| The same without a branch, by redirecting the store | 0.87 | |
| A loop without groups for ranks below 1,024, on top of the kept one | 0.73 to 0.80 | Too little for a second loop |
| A masked store of the exact length | 0.95 to 1.0 | |
| Three loops: parse, assign offsets, copy | 0.97; they take 28, 13 and 55% | |
| The same, reading all targets before the copy | 1.11 | |
| Prefetching by chunk, or not at all, against by bucket | 0.98, 0.97 | Unchanged |

The kept variant first went in with a helper method for each half. C2 did not inline it, and scans became about 20% slower
than before. Without the helper, profiles show only 5 to 10% less forwarding, relative to the histograms, and no change of
the total beyond noise. So profile the final code too.

By profile or alternated scans, these gained nothing: write-combining buffers of 256 or 768 bytes, reading 1 to 8 lines
ahead of each bucket's end, 512-bit record copies, and disabling the bounds checks. About 90 or 430 buckets in place of
1,500 cost 0.8 to 1.0 s more. So our guess that DRAM latency limits the loop was wrong; the number of stores and written
cache lines does. Huge pages gain 13% of forwarding, and stay off because their effect on a site's resident memory is
unmeasured. A sorting network takes 30 ns a basket against 42, or 3% of a scan, and was rejected again.

### Pairs of categories

All pairs of 300 categories took 3.8 s, nearly all for projections that only fed one histogram each. Adding the sorted
baskets to a triangular matrix takes 1.1 s (alternated).

### Samples

After a first plan scan in the process, a sample of 495,000 baskets at count 19 (1.8M itemsets) takes 0.08 s to draw, 0.81 s
to mine, 0.10 s to convert and 0.77 s to encode. A second one takes 0.05, 0.64, 0.06 and 0.24 s. The profile of mining is
flat, and we changed nothing for it. The largest avoidable part is the encoder's compilation.
