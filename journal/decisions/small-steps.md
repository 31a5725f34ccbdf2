# The cost of a small step

Lowering a threshold by 20% is one step of about 300,000 itemsets, and then steps of about 20,000, 5,000, 1,000, 100 and 30.
Each projected the window, so the five small ones together cost more than the large one. The data and the noise are those of
[counting-kernel.md](counting-kernel.md#avx2-and-the-full-scan). A step polls and expands random joins just below the threshold.

## The floor

Every new join contains a newly expanded itemset, which is in about 250 baskets. A step of 20,000 therefore needs 5M baskets
of about 20 items: 100M increments, or 0.05 s. Finding them takes one read of 168 MB without an index, about 0.03 s.

## Designs

| Design | Result |
|---|---|
| Filter the prefixes, then sort, project and search (before) | 7 ns for each itemset and 512 baskets, and no filter above 8,000 itemsets. One new item could exceed that limit alone |
| **Match whole itemsets, and take a histogram of each one's baskets** | Kept. No sorting, and no work for the rest of the plan |
| A persistent inverted index | Not built. It needs about 190 MB, where 150 MB are free, and saves only the fixed 0.17 s of a step |
| A bit-sliced signature for each page | Not built. At 120 MB, we estimated 20,000 false matches for each pair |
| Keeping a step's matches for the next step | Not built. One itemset that new baskets have lifted would need the whole pass again |

| Itemsets | Before, s | After, s |
|---|---|---|
| 30 or 100 | 0.2 | 0.2 |
| 1,000 | 0.7 | 0.34 |
| 5,000 | 1.9 | 0.77 |
| 20,000 | 3.9 | 2.2 |
| 55,000 | A search takes 4 to 5 | 5.6 to 6.8, hence the limit of 32,000 |

We had estimated 0.7 s for 20,000, and **the result is about 25 times the floor**. Intersecting takes 40%, at 13 ns for each
itemset and 2,048 baskets; setting and clearing bits 20%; extracting matches 12%; and their histograms 16%. AVX2 takes about
the same time.

Alternated in one JVM on a quarter of the window, best of six:

| Variant | 100 itemsets | 1,000 | 20,000 | Decision |
|---|---|---|---|---|
| Tiles aligned to cache lines | 1.0 | 0.94 | 0.87 | A heap array has no known address |
| Aligned tiles of 1,024 baskets | 1.05 | 0.98 | 0.98 | |
| Aligned tiles of 512 baskets | 1.0 | 0.98 | 1.06 | |
| A vector test of a signature before setting bits, aligned | 0.74 | 1.22 | 0.92 | Saves 0.04 s, only for the smallest steps |

The large step still costs 90% of a full scan, because it touches nearly every projection. Further itemsets in it are
almost free, so predicting the later steps gains more than making them faster.

## Small windows

Sixty sites of 33,000 baskets in two processes, a cold query at 0.005% after one at 0.05%, 12 steps. One run each, under a
varying load, with profiling on and compilation included.

| Version | Wait, s | Site CPU, s | Coordinator CPU, s | MB | Polls |
|---|---|---|---|---|---|
| Before | 78 | 293 | 62 | 109 | 1.03M |
| Without testing each explicit candidate for the excess limit | 39 | 134 | 51 | 109 | 1.03M |
| Also a quota of 1 for the sites that have 0 (rejected) | 42 | 136 | 39 | 80 | 2.00M |
| All changes here, and an engine that takes five steps; no profiling | 35 | 81 | 33 | 103 | 0.98M |
| Release 0.1.0, run right after that; no profiling | 27 | 98 | Not reported | 121 | 1.10M |

Wrong guess: that the scans cost in proportion to the plan. A full scan of such a window takes 0.12 to 0.2 s, for 1.1M to
4.8M counts. The rest of the profile is flat: those counts are sorted, stored, compared, encoded and summed. A quarter of the
earlier 141 s on 8 cores allows 0.5 CPU seconds for each site, the coordinator included, so it needs fewer excesses.

One step on one such window, in ms, alternated, median of 29:

| Itemsets | Before | Matching | Also sharing the step's preparation |
|---|---|---|---|
| 1,000 | 21 | 7.0 | 3.9 |
| 20,000 | 97 | 50 | 24 |
| 300,000 | 280 | 279 | 141 |
